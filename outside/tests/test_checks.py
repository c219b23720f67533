"""Every check passes on a real record, but for its known faults, and fails when that record is doctored."""

import pickle
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from .. import timeline
from ..checker import lookups, tally
from ..checker.books import Posting
from ..checker.desk import sound_requests_are_served
from ..checker.evidence import Evidence
from ..checker.history import Instruction
from ..checker.outages import Outages
from ..checker.periods import final_means_over
from ..checker.report import CHECKS, DIVIDEND_CHECKS, FEATURE_CHECKS, LEAVE_CHECKS, LOSS_CHECKS, verdict
from ..checker.reporting import statements_stand
from ..network import marker, units
from ..record import Call, Json, from_rfc3339, to_rfc3339
from ..rig.power import Supply, build_library
from ..scan import Scan, on_its_card, scan
from ..timeline import REBUILT, Step
from . import doctoring, doctoring_disasters, doctoring_dividends, doctoring_features, doctoring_named, doctoring_staged

SAMPLE = Evidence.read(Path(__file__).parent / "sample")
STAGED = Evidence.read(Path(__file__).parent / "staged")
"""A few trades of another run, with the calls and postings that the checks of the staged faults need."""
NAMED = Evidence.read(Path(__file__).parent / "named")
"""Some of the trades by name of a run with every disaster, and all that bears on them."""
LOSS = Evidence.read(Path(__file__).parent / "loss")
DIVIDENDS = Evidence.read(Path(__file__).parent / "dividends")
FEATURES = Evidence.read(Path(__file__).parent / "features")
LEAVE = Evidence.read(Path(__file__).parent / "leave")
RECORDED_FAULTS = {lookups.a_booked_leg_is_told: 11, lookups.look_ups_are_fresh: 2}
"""The release that was recorded refused look-ups of trades that it knew to have settled, or called them overdue."""
SAMPLES = [
    (SAMPLE, doctoring.DOCTORS),
    (STAGED, doctoring_staged.DOCTORS),
    (NAMED, doctoring_named.DOCTORS + doctoring_disasters.DOCTORS),
    (LOSS, doctoring_disasters.LOSS_DOCTORS),
    (DIVIDENDS, doctoring_dividends.DOCTORS),
    (FEATURES, doctoring_features.DOCTORS),
    (LEAVE, doctoring_features.LEAVE_DOCTORS),
]
GROUPS = *CHECKS.values(), LOSS_CHECKS, DIVIDEND_CHECKS, *FEATURE_CHECKS.values(), LEAVE_CHECKS
ALL = [check for checks in GROUPS for check in checks]


def faults(cases: list[str | None]) -> int:
    return sum(case is not None for case in cases)


class CheckTest(unittest.TestCase):
    def test_the_samples_show_only_their_own_faults(self) -> None:
        for sample, doctors in SAMPLES:
            sound = replace(sample)
            for check in {check for check, _ in doctors}:
                with self.subTest(check.__name__):
                    cases = list(check(sound))
                    self.assertEqual("FAIL" if check in RECORDED_FAULTS else "pass", verdict(cases))
                    self.assertEqual(RECORDED_FAULTS.get(check, 0), faults(cases))

    def test_each_doctored_record_fails(self) -> None:
        for sample, doctors in SAMPLES:
            pristine = pickle.dumps(sample)
            for check, doctor in doctors:
                with self.subTest(f"{check.__name__} when {doctor.__name__}"):
                    record = pickle.loads(pristine)
                    doctor(record)
                    # A new Evidence, without the views that the doctor worked out.
                    cases = list(check(replace(record)))
                    self.assertEqual("FAIL", verdict(cases))
                    self.assertGreater(faults(cases), RECORDED_FAULTS.get(check, 0))

    def test_every_check_has_a_doctor(self) -> None:
        self.assertEqual(set(ALL), {check for _, doctors in SAMPLES for check, _ in doctors})

    def test_an_empty_record_passes_nothing(self) -> None:
        empty = Evidence(SAMPLE.network, [], [], [], [])
        self.assertNotIn("pass", {verdict(list(check(empty))) for check in ALL})


class NeverFinalTest(unittest.TestCase):
    def test_an_old_period_stays_provisional_only_if_it_begins_or_ends_in_its_ledgers_lost_span(self) -> None:
        loss = {"from": to_rfc3339(100), "until": to_rfc3339(200), "earlier": []}
        told = Call("closing", "a", 0, "", "whoami", {}, None, 900, 900, 200, {"loss": loss})
        for ledger, start, end, wrong in (("a", 50, 150, 0), ("a", 150, 250, 0), ("a", 50, 250, 1), ("b", 50, 150, 1)):
            with self.subTest(ledger=ledger, start=start, end=end):
                heading = {"from": to_rfc3339(start), "to": to_rfc3339(end), "provisional": True}
                asked = Call("statement", ledger, 0, "", "statement", {}, None, 800, 800, 200, {"heading": heading})
                record = Evidence(SAMPLE.network, [asked, told], [], [], [])
                self.assertEqual(wrong, faults(list(final_means_over(record))))


class OutageTest(unittest.TestCase):
    def test_only_a_lost_majority_excuses(self) -> None:
        serving = [
            Call("watch", "a", r, "", "status", {}, None, t, t, 200, {"role": "follower"})
            for r, t in ((0, 25), (1, 31))
        ]
        first = Step(10, 20, "kill", "a", [0])
        self.assertFalse(Outages([first, Step(26, 30, "kill", "a", [1])], serving, range(3)).touch({"a"}, 0, 99))
        before_it_caught_up = Outages([first, Step(22, 30, "kill", "a", [1])], serving, range(3))
        self.assertTrue(before_it_caught_up.touch({"a"}, 23, 24))
        self.assertFalse(before_it_caught_up.touch({"a"}, 30, 99))
        self.assertFalse(before_it_caught_up.touch({"b"}, 0, 99))

    def test_a_group_of_five_is_out_only_while_three_have_failed(self) -> None:
        serving = [Call("watch", "a", r, "", "status", {}, None, 21, 21, 200, {"role": "follower"}) for r in range(5)]
        two = [Step(10, 20, "kill", "a", [0]), Step(12, 20, "pause", "a", [3])]
        self.assertFalse(Outages(two, serving, range(5)).touch({"a"}, 0, 99))
        three = Outages([*two, Step(15, 20, "kill", "a", [4])], serving, range(5))
        self.assertFalse(three.touch({"a"}, 0, 15))
        self.assertTrue(three.touch({"a"}, 15, 16))

    def test_only_outages_that_add_up_to_over_three_seconds_outlast_the_margins(self) -> None:
        serving = [
            Call("watch", ledger, r, "", "status", {}, None, 20, 20, 200, {"role": "follower"})
            for ledger in "ab"
            for r in (0, 1)
        ]
        brief = Step(10, 12.9, "pause-all", "a", [0, 1])
        for steps, excused in (
            ([brief], False),
            ([brief, replace(brief, ledger="b")], False),
            ([replace(brief, end=13.1)], True),
            ([brief, Step(14, 15, "partition-all", "b", [0, 1])], True),
            ([replace(brief, what="kill-all")], True),
        ):
            with self.subTest(steps):
                self.assertEqual(excused, Outages(steps, serving, range(3)).outlast_the_margins({"a", "b"}, 0, 99))

    def test_a_replica_is_sound_from_the_first_reply_that_shows_it(self) -> None:
        status = Call("watch", "a", 0, "", "status", {}, None, 21, 23, 200, {"role": "follower"})
        write = Call("funded", "a", 0, "", "instructions", {}, {}, 21, 22, 201, {})
        for calls, sound in (([status], 23), ([status, write], 22)):
            outages = Outages([Step(10, 20, "kill", "a", [0])], calls, range(3))
            self.assertTrue(outages.has_failed("a", 0, sound - 0.01, 99))
            self.assertFalse(outages.has_failed("a", 0, sound, 99))

    def test_a_calm_starts_again_after_each_outage(self) -> None:
        serving = [
            Call("watch", "a", r, "", "status", {}, None, t, t, 200, {"role": "follower"})
            for t in (21, 31, 91)
            for r in (0, 1)
        ]
        outages = Outages([Step(start, start + 2, "kill", "a", [0, 1]) for start in (18, 28, 88)], serving, range(3))
        self.assertEqual(35 + 5, outages.calm_for({"a"}, 15, 5))
        self.assertEqual(15 + 5, outages.calm_for({"b"}, 15, 5))


class PeriodTest(unittest.TestCase):
    def test_no_step_of_any_clocks_excuses_a_refusal(self) -> None:
        for replicas in ([], [2], [0, 1], [0, 1, 2]):
            for begins in (105, 108.5):
                with self.subTest(replicas=replicas, begins=begins):
                    step = Step(100, 115, "clock", "a", replicas, clock_error=-600)
                    self.assertEqual("FAIL", self._verdict(step, begins))

    def test_nor_is_it_an_outage(self) -> None:
        step = Step(100, 115, "clock", "a", [0, 1, 2], clock_error=8)
        self.assertFalse(Outages([step], [], range(3)).touch({"a"}, 0, 200))
        self.assertTrue(Outages([replace(step, what="pause")], [], range(3)).touch({"a"}, 0, 200))

    def _verdict(self, step: Step, begins: float) -> str:
        refusal = {"error": {"code": "invalid_value", "field": "from"}}
        call = Call("statement", "a", 2, "", "statement", {"from": to_rfc3339(begins)}, None, 110, 110, 400, refusal)
        return verdict(list(sound_requests_are_served(Evidence(SAMPLE.network, [call], [], [step], []))))


class AcceptanceTest(unittest.TestCase):
    def test_only_a_like_instruction_since_the_listing_excuses_a_refusal(self) -> None:
        for sent, isin, expected in ((11, "A", "pass"), (8, "A", "FAIL"), (14, "A", "FAIL"), (11, "B", "FAIL")):
            with self.subTest(sent=sent, isin=isin):
                self.assertEqual(expected, self._verdict(self._record({"isin": isin}, sent)))

    def test_one_that_cannot_be_the_other_side_excuses_nothing(self) -> None:
        for name, record in {
            "it names another party": self._record({"counterparty": "c"}),
            "it is an acceptance": self._record({"allegement": "7"}),
            "common ids tell them apart": self._record({"common_id": "x"}),
            "it had matched": self._record({}, state={"matching": "matched"}),
            "it had ended": self._record({}, state={"status": "cancelled"}),
        }.items():
            with self.subTest(name):
                self.assertEqual("FAIL", self._verdict(record))

    def test_a_common_id_that_alone_differs_may_be_mistyped(self) -> None:
        self.assertEqual("pass", self._verdict(self._record({"common_id": "x", "quantity": "1", "amount": "2"})))

    def test_the_excuses_are_counted(self) -> None:
        self.assertIn("Refused acceptances that a like instruction excuses: 1", tally.lines(self._record({})))

    def _record(self, changes: Json, sent: float = 11, state: Json | None = None) -> Evidence:
        terms = {"by_name": True, "counterparty": "b", "side": "receive", "isin": "A", "quantity": "1", "amount": "2"}
        rows = {"allegements": [{"id": "7", "counterparty": "b", "has_common_id": True, "resembles_own": False}]}
        listing = Call("allegements", "a", 0, "", "allegements", {}, None, 10, 11, 200, rows)
        body, refusal = terms | {"reference": "r", "allegement": "7"}, {"error": {"code": "allegement_mismatch"}}
        accept = Call("accept", "a", 0, "", "instructions", {}, body, 12, 13, 422, refusal)
        own = terms | {"reference": "own", "quantity": "3", "amount": "4"} | changes
        receipt = {"status": "pending"} | (state or {})
        taken = Call("funded", "a", 0, "", "instructions", {}, own, sent, sent + 0.5, 201, receipt)
        return Evidence(SAMPLE.network, [listing, taken, accept], [], [], [])

    def _verdict(self, record: Evidence) -> str:
        return verdict(list(sound_requests_are_served(record)))


class LostSpanTest(unittest.TestCase):
    def test_a_statement_from_before_a_rebuild_need_not_have_the_new_times(self) -> None:
        self.assertEqual("pass", self._verdict(lambda _: None))

    def test_all_else_in_it_must_agree(self) -> None:
        for name, doctor in {
            "a movement is missing": lambda reply: reply["movements"].pop(0),
            "an amount differs": lambda reply: reply["movements"][0].update(amount="1"),
            "the opening differs": lambda reply: reply["opening"][0].update(balance="1"),
            "it was final": lambda reply: reply["heading"].update(provisional=False),
        }.items():
            with self.subTest(name):
                self.assertEqual("FAIL", self._verdict(doctor))

    def test_an_empty_one_opens_with_the_sum_before_it(self) -> None:
        self.assertEqual("pass", self._of_three_lost(110, 115, opening=1, shown=[]))
        self.assertEqual("FAIL", self._of_three_lost(110, 115, opening=999, shown=[]))

    def test_it_shows_just_what_was_booked_in_its_period(self) -> None:
        self.assertEqual("pass", self._of_three_lost(110, 130, opening=1, shown=[2]))
        for name, opening, shown in (
            ("it shows an earlier one", 0, [1, 2]),
            ("it shows a later one", 1, [2, 4]),
            ("it omits one", 1, []),
            ("it omits all", 0, []),
            ("it opens with one of its own", 3, []),
        ):
            with self.subTest(name):
                self.assertEqual("FAIL", self._of_three_lost(110, 130, opening, shown))

    def test_one_near_an_edge_may_be_on_either_side(self) -> None:
        self.assertEqual("pass", self._of_three_lost(102, 139, opening=0, shown=[1, 2, 4]))
        self.assertEqual("pass", self._of_three_lost(99, 142, opening=1, shown=[2]))

    def _of_three_lost(self, since: float, until: float, opening: int, shown: list[int]) -> str:
        """Amounts of 1, 2 and 4 were booked at 100, 120 and 140, stated at 150 and rebuilt at 170."""
        query = {"account": "x", "asset": "A", "from": to_rfc3339(since), "to": to_rfc3339(until)}
        reply = {
            "heading": {"provisional": True},
            "opening": [{"balance": str(opening)}],
            "movements": [{"amount": str(amount)} for amount in shown],
        }
        given = Call("statement", "a", 0, "", "statement", query, None, 150, 151, 200, reply)
        record = Evidence(SAMPLE.network, [given], [], [Step(160, 180, REBUILT, "a", [0, 1, 2])], [])
        postings = []
        for amount, begun in (("1", 100), ("2", 120), ("4", 140)):
            cause = Instruction(("a", "", amount), "issues", sightings=[(begun, begun + 1, "settled")])
            movement = {"time": to_rfc3339(170), "amount": amount, "reference": amount}
            postings.append(Posting(movement, ("x", "A"), units(amount), cause, begun, cause.told))
        vars(record)["postings"] = {"a": postings}
        return verdict(list(statements_stand(record)))

    def _verdict(self, doctor: Callable[[Json], object]) -> str:
        record = pickle.loads(pickle.dumps(SAMPLE))
        given = next(
            call
            for call in record.answered("statement")
            if call.purpose == "statement" and len(call.reply["movements"]) > 1 and call.reply["heading"]["provisional"]
        )
        lost_from, rebuilt = from_rfc3339(given.query["from"]) - 2, given.done + 10
        for movement in (posting.movement for posting in record.postings[given.ledger]):
            if lost_from < from_rfc3339(movement["time"]) < rebuilt:
                movement["time"] = to_rfc3339(rebuilt)
        doctor(given.reply)
        calls = [call for call in record.calls if call.purpose != "statement" or call is given]
        step = Step(given.done + 1, rebuilt + 1, REBUILT, given.ledger, [0, 1, 2])
        return verdict(list(statements_stand(Evidence(record.network, calls, record.events, [step], []))))


class TimelineTest(unittest.TestCase):
    def test_a_second_heading_is_no_step(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            folder, step = Path(name), Step(10, 20, "kill", "a", [0])
            timeline.append(folder, step)
            (folder / timeline.FILE).write_text(2 * (folder / timeline.FILE).read_text())
            self.assertEqual([step, step], timeline.read(folder))


class PowerTest(unittest.TestCase):
    def test_a_cut_takes_just_the_writes_since_the_last_sync(self) -> None:
        writes = "os.write(f, b'kept'); os.fdatasync(f); os.pwrite(f, b'lost', 2); os.writev(f, [b'and ', b'these'])"
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            supply = Supply(build_library(folder), folder / "journal")
            supply.falter()
            program = f"import os; f = os.open('log', os.O_WRONLY | os.O_CREAT); {writes}"
            subprocess.run([sys.executable, "-c", program], cwd=folder, env=supply.variables, check=True)
            self.assertEqual(b"keloand these", (folder / "log").read_bytes())
            self.assertEqual(2, supply.drop_unsynced(folder))
            self.assertEqual(b"kept", (folder / "log").read_bytes())


class ScanTest(unittest.TestCase):
    def test_finds_names_in_binary_files(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            data = Path(folder, "heron-custody-0", "data")
            data.mkdir(parents=True)
            (data / "wal").write_bytes(b"\xff\0" + marker("birch-asset").encode() + b"\0larch-fund\0\0")
            self.assertEqual(["larch-fund", marker("birch-asset")], self._scan(data.parent).found)

    def test_a_name_that_runs_over_a_page_is_found_whole(self) -> None:
        name, trailer = marker("birch-asset").encode(), b"0" * 20
        for cut in range(1, len(name)):
            with self.subTest(cut), tempfile.TemporaryDirectory() as folder:
                Path(folder, "wal-01").write_bytes(name[:cut].rjust(4076, b"\0") + trailer + name[cut:])
                self.assertEqual([name.decode()], self._scan(Path(folder)).found)

    def test_tells_a_name_on_its_card_from_one_elsewhere(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "snapshot").write_text(f"institution:{'0' * 64}:larch-fund\0birch-asset")
            self.assertEqual(["birch-asset", on_its_card("larch-fund")], self._scan(Path(folder)).found)

    def test_in_a_log_a_name_on_its_card_counts_as_bare(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "node.log").write_text(f"added institution:{'0' * 64}:larch-fund")
            self.assertEqual(["larch-fund"], self._scan(Path(folder)).found)

    def test_tells_a_log_from_a_disk(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "node.log").write_text(f"refused {marker('birch-asset')}-17")
            self.assertIn(f"{marker('birch-asset')} in a log", self._scan(Path(folder)).found)

    def test_finds_what_a_process_was_only_sent(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            self.assertEqual([marker("cedar-pension")], self._scan(Path(folder)).in_memory)

    def _scan(self, folder: Path) -> Scan:
        command = [sys.executable, "-uc", "print(len(line := input())); input()"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
            process.stdin.write(f"{marker('cedar-pension')}-17\n".encode())
            process.stdout.readline()
            try:
                return scan(SAMPLE.network, folder, process.pid)
            finally:
                process.kill()
