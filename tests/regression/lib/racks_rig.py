"""A fleet of `change_rig` in equal racks, which can be stopped and started together."""

from change_rig import Fleet


class Racks(Fleet):
    def build(self, racks=10, each=2, found=True, **more):
        self.racks = [[f"r{r}n{i}" for i in range(each)] for r in range(racks)]
        for r, names in enumerate(self.racks):
            for name in names:
                self.add(name, domain=f"rack{r}", **more)
        if found:
            self.found()
        return self

    def stop(self, *names):
        for name in names:
            self.procs[name].kill()
        for name in names:
            self.procs.pop(name).wait()

    def go(self, *names):
        for name in names:
            self.start(name)
