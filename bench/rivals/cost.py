"""What this process spends."""

import resource
import time


class Cost:
    """Counts from when it is made. The peak of memory is that of the whole process."""

    def __init__(self):
        self.cpu, self.wall = time.process_time(), time.monotonic()

    def report(self):
        return {
            "cpu_s": time.process_time() - self.cpu,
            "wall_s": time.monotonic() - self.wall,
            "peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
        }
