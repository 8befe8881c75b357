"""The runner's own tests. scripts/test runs them as a check."""

import os
import tempfile
import time
import unittest
from pathlib import Path

import record
from jobs import OVERDUE, Job, Launch, Running
from plan import Conditions, Lane, Machine, Plan, Schedule, is_computing, is_judged
from pressure import Pressure, Sample
from record import Cost
from replay import replay
from suites import Artifacts, Suite, selections


def clusters(count):
    jobs = [Job("shardtide/cluster", f"test_{it}") for it in range(count)]
    schedule = Schedule(Plan(Machine(32), {(it.suite, it.name): Cost(10, 10) for it in jobs}))
    schedule.add(jobs)
    return schedule


def started_in_a_minute(schedule, **conditions):
    return sum(schedule.start(Conditions(now, **conditions)) is not None for now in range(60))


class Planning(unittest.TestCase):
    def test_clusters_fill_half_of_a_calm_machine_and_more_of_an_idle_one(self):
        self.assertEqual(started_in_a_minute(clusters(40), pressure=0.3), 16)
        self.assertEqual(started_in_a_minute(clusters(40), pressure=0.1), 21)

    def test_no_cluster_starts_in_a_burst_of_pressure_or_during_the_build(self):
        self.assertEqual(started_in_a_minute(clusters(40), pressure=0.9), 0)
        self.assertEqual(started_in_a_minute(clusters(40), is_building=True), 0)

    def test_fewer_start_on_a_machine_that_stays_busy(self):
        self.assertEqual(started_in_a_minute(clusters(40), pressure=0.9, lasting_pressure=0.9), 12)

    def test_the_simulator_starts_during_the_build(self):
        schedule = clusters(1)
        schedule.add([Job("simulator/seeds", "a_seed")])
        self.assertEqual(schedule.start(Conditions(0, is_building=True)).name, "a_seed")

    def test_every_job_runs_on_any_machine_and_nothing_computes_beside_a_judged_one(self):
        recorded = {test: Cost(it.seconds / 50, it.cpu_seconds / 50) for test, it in record.read().items()}
        jobs = [Job(*test) for test in recorded]
        jobs = jobs[::10] + [it for it in jobs if is_judged(it) and it not in jobs[::10]]
        for machine, pressure in (Machine(32), 0), (Machine(32), 1), (Machine(2, has_fast_disk=False), 1):
            plan = Plan(machine, recorded)
            spans = replay(plan, jobs, pressure)
            self.assertEqual(len(spans), len(jobs))
            computed = max(spans[it][1] for it in jobs if is_computing(it))
            self.assertLessEqual(computed, min(spans[it][0] for it in jobs if is_judged(it)))
            on_disk = sorted(spans[it] for it in jobs if plan.lane(it) == Lane.DISK)
            self.assertTrue(all(on_disk[it][1] <= on_disk[it + 1][0] for it in range(len(on_disk) - 1)))
            alone = [it for it in jobs if plan.lane(it) == Lane.DISK and "judged::" in it.name]
            timed = max(spans[it][1] for it in jobs if plan.lane(it) == Lane.TIMED)
            self.assertLessEqual(timed, min(spans[it][0] for it in alone))

    def test_stolen_time_counts_as_starvation(self):
        pressure = Pressure.between(Sample(0, 0, 0, 0, 0), Sample(10, 1, 2, 5000, 10000))
        self.assertEqual((pressure, pressure.starvation), (Pressure(0.1, 0.2, 0.5), 0.5))


class InAFolder(unittest.TestCase):
    def setUp(self):
        self.addCleanup(os.chdir, os.getcwd())
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        os.chdir(folder.name)

    def result_of(self, script, deadline=600):
        child = Running(Job("crate", "test", ["sh", "-c", script]), Launch([], {}, deadline, has_own_session=True))
        while not (result := child.result()):
            time.sleep(0.01)
        return result

    def test_a_job_is_ended_at_its_deadline(self):
        result = self.result_of("sleep 600", deadline=0.5)
        self.assertEqual((result.code, result.has_passed()), (OVERDUE, False))
        self.assertIn("deadline", result.cause())

    def test_what_a_job_leaves_running_ends_with_it(self):
        result = self.result_of("setsid sleep 600 & echo $!")
        self.assertFalse(Path(f"/proc/{result.output().strip()}").exists())

    def test_an_ignored_test_has_not_passed(self):
        self.assertFalse(self.result_of("echo 'test result: ok. 0 passed; 0 failed; 1 ignored;'").has_passed())
        self.assertTrue(self.result_of("echo 'test result: ok. 1 passed; 0 failed; 0 ignored;'").has_passed())

    def test_a_suite_waits_for_its_packages_program(self):
        Path("simulator/src").mkdir(parents=True)
        Path("simulator/src/main.rs").touch()

        def built(package, source, is_test):
            paths = {"manifest_path": f"{package}/Cargo.toml", "target": {"src_path": f"{package}/{source}"}}
            return {"reason": "compiler-artifact", "executable": source, "profile": {"test": is_test}, **paths}

        artifacts, seeds, model = Artifacts(), built("simulator", "tests/a.rs", True), built("protocol", "tests/a.rs", True)
        self.assertEqual(artifacts.add(seeds), [])
        self.assertEqual(artifacts.add(model), [model])
        self.assertEqual(artifacts.add(built("simulator", "src/main.rs", False)), [seeds])

    def test_only_suites_that_may_have_a_name_are_built(self):
        Path("main.rs").write_text("mod handoff;")
        Path("handoff.rs").write_text("#[test]\nfn a_new_holder_waits() { repair() }")
        suite = Suite("node/in_process", "node", "test", Path("main.rs"))
        for text in "node/", "handoff::", "handoff::a_new", "in_process handoff", "holder_waits", "made_by_a_macro":
            self.assertTrue(suite.may_have(text, [(suite.name, "made_by_a_macro")]), text)
        for text in "repair", "store/", "hand::", "cluster handoff", "elsewhere":
            self.assertFalse(suite.may_have(text, [("store", "elsewhere")]), text)
        self.assertEqual(selections([suite]), [["--workspace", "--test=in_process"]])
