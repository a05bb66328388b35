import subprocess
import unittest

from corefcheck.planted import CHECKER, FAULTS_THAT_SHOW_IT


class PlantedBugs(unittest.TestCase):
    def test_every_patch_applies_to_the_tree(self):
        patches = sorted((CHECKER / "planted").glob("*.patch"))
        self.assertLessEqual(set(FAULTS_THAT_SHOW_IT), {patch.stem for patch in patches})
        for patch in [*patches, CHECKER.parents[1] / "bench/quarantine/bugs.patch"]:
            with self.subTest(patch.name):
                command = ["patch", "-p1", "--dry-run", "--force", "--fuzz=0", "--input", patch]
                done = subprocess.run(command, cwd=CHECKER.parents[1], capture_output=True, text=True, check=False)
                self.assertEqual(0, done.returncode, done.stdout + done.stderr)
