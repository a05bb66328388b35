# A lighter directory
