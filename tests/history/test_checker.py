"""The checker accepts correct histories and rejects injected violations."""

import dataclasses
import itertools
import math
import os
import random
import unittest

from cache_workloads import TemporaryNameWorkload
from checker import (
    check_key,
    check_workload,
    find_unexplained_eio,
    get_forbidden_errors,
)
from contents import CORRUPT, HOLE, decode_cells, decode_file, encode_file, encode_value
from file_workloads import ObservedCellsModel, OverwriteWorkload, ReplaceWorkload
from history import Operation
from linearizability import find_violations
from namespace_workloads import RENAME_EXCHANGE


def build_sequence(*calls):
    """Each call is (client, function, arguments, result), and ends before the next starts."""
    return [
        Operation(client, "", "", function, arguments, 2 * index, 2 * index + 1, result)
        for index, (client, function, arguments, result) in enumerate(calls)
    ]


def build_session(client, *calls, sync_result=None, flags=0):
    calls = [("open_file", (flags,), None), *calls, ("sync_file", (), sync_result)]
    return [(client, *call) for call in calls]


def is_linearizable_by_enumeration(model, operations):
    def is_valid(order):
        state = model.initial_state
        for index, operation in enumerate(order):
            state, results = model.apply(state, operation)
            if any(later.end < operation.start for later in order[index:]):
                return False
            if operation.result != "EIO" and operation.result not in results:
                return False
        return True

    # An operation with an unknown outcome takes effect within its interval, or is left out.
    choices = [
        [[call], []] if call.result == "EIO" else [[call]] for call in operations
    ]
    return any(
        is_valid(order)
        for selection in itertools.product(*choices)
        for order in itertools.permutations(itertools.chain(*selection))
    )


class CheckerTest(unittest.TestCase):
    def check_final_results(self, workload_name, calls, accepted, rejected):
        for final_result in [*accepted, *rejected]:
            with self.subTest(calls=calls, final_result=final_result):
                operations = build_sequence(
                    *calls, ("final", "read_final", (), final_result)
                )
                violations = check_key(workload_name, operations)
                self.assertEqual(not violations, final_result in accepted, violations)

    def test_concurrent_appends_are_decided(self):
        values = tuple(range(2, 16))
        appends = [
            Operation(
                str(value), "", "", "append_cell", (value,), value, 20 + value, None
            )
            for value in values
        ]
        workload = OverwriteWorkload()
        for cell_count, final_cells, is_linearizable in [
            (14, values[::-1], True),
            (2, (15, 14), True),
            (2, (15, 15), False),
            (14, values[:0:-1], False),
        ]:
            operations = [
                *appends,
                Operation("0", "", "", "truncate_file", (cell_count,), 40, 41, None),
                Operation("0", "", "", "read_final", (), 42, 43, final_cells),
            ]
            violations = find_violations(
                ObservedCellsModel(workload, operations), operations
            )
            self.assertEqual(not violations, is_linearizable, violations)
            self.assertNotIn("undecided", str(violations))

    def test_observed_cells_model_agrees_with_its_workload(self):
        generator = random.Random(1)
        workload = OverwriteWorkload()
        results = []
        for _ in range(3000):
            state, operations = (), []
            for index in range(7):
                function, *arguments = generator.choice(
                    [
                        *[("append_cell", index + 2)] * 3,
                        ("write_cells", generator.randrange(3), 2, index + 2),
                        ("truncate_file", generator.randrange(4)),
                        ("punch_hole", generator.randrange(3), 1),
                        *[("read_cells", generator.randrange(2))] * 3,
                    ]
                )
                # A quarter of the calls are recorded away from the time of their effect.
                start = index + generator.choice([0, 0, 0, 3]) - 2 * generator.random()
                call = Operation(
                    "0", "", "", function, tuple(arguments), start, start + 2
                )
                state, (result,) = workload.apply(state, call)
                result = generator.choice([result] * 9 + ["EIO"])
                operations.append(dataclasses.replace(call, result=result))
            results.append(not find_violations(workload, operations))
            model = ObservedCellsModel(workload, operations)
            self.assertEqual(
                not find_violations(model, operations), results[-1], operations
            )
        self.assertGreater(min(results.count(True), results.count(False)), 200)

    def test_search_agrees_with_enumeration(self):
        generator = random.Random(1)
        model = ReplaceWorkload()
        results = []
        for _ in range(1500):
            times = generator.sample(range(10), 10)
            operations = []
            for index in range(5):
                value = generator.randint(1, 2)
                call = generator.choice(
                    [
                        ("publish_file", (value,), None),
                        ("publish_file", (value,), "EIO"),
                        ("unlink_file", (), generator.choice([None, "ENOENT"])),
                        ("read_file", (), generator.choice([None, value])),
                    ]
                )
                start, end = sorted(times[2 * index : 2 * index + 2])
                end = generator.choice([end, math.inf]) if call[2] == "EIO" else end
                operations.append(Operation("", "", "", *call[:2], start, end, call[2]))
            results.append(is_linearizable_by_enumeration(model, operations))
            self.assertEqual(
                not find_violations(model, operations), results[-1], operations
            )
        self.assertGreater(min(results.count(True), results.count(False)), 300)

    def test_damaged_contents_are_detected(self):
        data = encode_file(3)
        self.assertEqual(decode_file(data), 3)
        for damaged in (b"", data[:-1], data + b"\0", data[:4096] + b"\0"):
            self.assertEqual(decode_file(damaged), CORRUPT)
        cells = encode_value(5, 16) + bytes(16) + encode_value(5, 8) + bytes(8)
        self.assertEqual(decode_cells(cells, 16), [5, 0, CORRUPT])

    def test_published_file_is_durable(self):
        for result, accepted in ((None, [6]), ("ETIMEDOUT", [5]), ("EIO", [5, 6])):
            calls = [
                ("a", "publish_file", (5,), None),
                ("b", "publish_file", (6,), result),
            ]
            rejected = {5, 6, None, CORRUPT, "EIO"} - set(accepted)
            self.check_final_results("replace", calls, accepted, rejected)

    def test_value_that_was_read_does_not_disappear(self):
        calls = [("a", "publish_file", (5,), "EIO"), ("b", "read_file", (), 5)]
        self.check_final_results("replace", calls, [5], [None])

    def test_descriptor_reads_its_file_after_unlink_or_rename(self):
        create = ("a", "create_file", ("tmp", 5), None)
        open_call = ("b", "open_read_only", ("tmp",), None)
        write = ("a", "sync_file", (5,), None)
        recreate = [
            ("c", "create_file", ("tmp", 6), None),
            ("c", "sync_file", (6,), None),
        ]
        for function in ("unlink_file", "rename_link"):
            remove = ("c", function, ("tmp",), None)
            for calls, accepted in (
                ([open_call, remove, write], [5]),
                ([open_call, remove], [HOLE]),
                ([open_call, remove, *recreate, write], [5]),
                ([remove, open_call, write], []),
            ):
                for result in (5, 6, HOLE, CORRUPT, "ENOENT"):
                    with self.subTest(calls=calls, result=result):
                        read = ("b", "read_and_close_file", (), result)
                        operations = build_sequence(create, *calls, read)
                        violations = find_violations(
                            TemporaryNameWorkload(), operations
                        )
                        self.assertEqual(not violations, result in accepted, violations)

    def test_rename_is_atomic(self):
        calls = [
            ("a", "create_symlink", (0, 5), None),
            ("a", "rename_name", (0, 1, 0), "EIO"),
        ]
        accepted, rejected = [(5, 0, 0, 0), (0, 5, 0, 0)], [(5, 5, 0, 0), (0, 0, 0, 0)]
        self.check_final_results("names", calls, accepted, rejected)
        for listing in ((1, 1, 0), (0, 0, 0), (2, 0, 0)):
            self.check_final_results(
                "names", [*calls, ("b", "list_names", (), listing)], [], accepted
            )
        exchange = ("b", "rename_name", (0, 1, RENAME_EXCHANGE), None)
        self.check_final_results("names", [*calls, exchange], [], accepted)

    def test_concurrent_creates_have_one_winner(self):
        first, second, final = build_sequence(
            *[(client, "create_exclusive", (0,), None) for client in "ab"],
            ("final", "read_final", (), (1, 0, 0, 0)),
        )
        first.end = second.end + 0.5
        self.assertTrue(check_key("names", [first, second, final]))
        loser = dataclasses.replace(first, result="EEXIST")
        self.assertFalse(check_key("names", [loser, second, final]))

    def test_nonempty_directory_is_not_removed(self):
        calls = [("a", "make_directory", (path,), None) for path in ("", "/a")]
        self.check_final_results("subtree", calls, [("", "/a")], [("",)])
        calls.append(("b", "remove_directory", ("",), None))
        self.check_final_results("subtree", calls, [], [(), ("/a",), ("", "/a")])

    def test_crossing_moves_do_not_both_succeed(self):
        calls = [
            ("a", "create_tree", (), None),
            ("a", "move_directory", ((0,), (1, 0)), True),
        ]
        self.check_final_results("moves", calls, [(1, 3, 3)], [(3, 3, 3), (3,)])
        calls.append(("b", "move_directory", ((1,), (0, 1)), True))
        self.check_final_results("moves", calls, [], [(1, 0, 3), (1, 3, 3), (3,)])

    def test_only_unsynced_writes_may_be_lost(self):
        write = ("write_cells", (1, 2, 5), None)
        self.check_final_results(
            "overwrite", build_session("a", write), [(0, 5, 5)], [()]
        )
        unsynced = build_session("a", write, sync_result="EIO")
        self.check_final_results(
            "overwrite", unsynced, [(0, 5, 5), ()], [(0, 5), (0, 0, 0)]
        )

    def test_appends_keep_their_order_and_lose_only_a_suffix(self):
        appends = [("append_cell", (value,), None) for value in (5, 6)]
        rejected = [(6, 5), (6,), (5, 6, 6), (5, 0, 6)]
        self.check_final_results(
            "append", build_session("a", *appends), [(5, 6)], [(5,), *rejected]
        )
        unsynced = build_session("a", *appends, sync_result="EIO")
        self.check_final_results("append", unsynced, [(), (5,), (5, 6)], rejected)

    def test_follower_sees_every_completed_append(self):
        for cells in ((5,), (), (0,), (5, 6)):
            calls = build_session("a", ("append_cell", (5,), None))
            calls += [*build_session("b"), ("b", "read_cells", (0,), cells)]
            expectations = ([(5,)], []) if cells == (5,) else ([], [(5,)])
            self.check_final_results("append", calls, *expectations)

    def test_successful_close_makes_writes_durable(self):
        calls = [("open_file", (0,), None), ("write_cells", (0, 2, 5), None)]
        calls += [("punch_hole", (1, 3), None), ("close_file", (), None)]
        session = [("a", *call) for call in calls]
        self.check_final_results(
            "overwrite", session, [(5, 0)], [(), (5, 5), (5, 0, 0, 0)]
        )

    def test_two_lock_holders_do_not_read_the_same_value(self):
        for old_value in (5, 0):
            first, second, final = build_sequence(
                ("a", "swap_cell", (5,), 0),
                ("b", "swap_cell", (6,), old_value),
                ("final", "read_final", (), 6),
            )
            first.end = second.end + 0.5
            self.assertEqual(
                not check_key("locks", [first, second, final]), old_value == 5
            )

    def test_attribute_changes_are_durable_and_independent(self):
        calls = [
            ("create_file", (), None),
            ("change_mode", (0o640,), None),
            ("add_link", (), None),
        ]
        calls = [("a", *call) for call in calls] + [
            ("b", "set_attribute", (5, 0), None)
        ]
        rejected = [(0o600, 2, 5), (0o640, 1, 5), (0o640, 2, 0), "ENOENT"]
        self.check_final_results("attributes", calls, [(0o640, 2, 5)], rejected)

    def test_failed_call_takes_no_effect_after_a_later_call(self):
        for error in ("ETIMEDOUT", "EIO", "ECONNABORTED"):
            calls = [("a", "publish_file", (5,), None), ("a", "unlink_file", (), error)]
            later_change, later_read = (
                ("b", "publish_file", (6,), None),
                ("b", "read_file", (), 5),
            )
            self.check_final_results("tiles", [*calls, later_change], [6], [None, 5])
            self.check_final_results("tiles", [*calls, later_read], [5], [None])

    def test_failed_truncation_or_write_does_not_undo_a_rewrite(self):
        rewrite = build_session("a", ("write_cells", (0, 1, 6), None), flags=os.O_TRUNC)
        for failed_calls in (
            [("a", "open_file", (os.O_TRUNC,), "EIO")],
            [("a", "open_file", (0,), None), ("a", "truncate_file", (0,), "EIO")],
            [("a", "open_file", (0,), None), ("a", "write_cells", (0, 2, 5), "EIO")],
        ):
            calls = failed_calls + rewrite
            self.check_final_results("rewrite", calls, [(6,)], [(), (5, 5), (6, 5)])

    def test_truncation_is_durable_without_fsync(self):
        calls = build_session("a", ("write_cells", (0, 1, 5), None))
        calls += build_session("b", sync_result="EIO", flags=os.O_TRUNC)
        self.check_final_results("rewrite", calls, [()], [(5,)])

    def test_retried_synchronous_append_is_stored_exactly_once(self):
        appends = [("append_cell", (5,), result) for result in ("ETIMEDOUT", None)]
        calls = build_session("a", *appends, sync_result="EIO", flags=os.O_SYNC)
        self.check_final_results("append", calls, [(5,)], [(), (5, 5)])
        self.check_final_results("append", build_session("a", appends[0]), [()], [(5,)])

    def test_failed_append_is_not_stored_after_a_later_one(self):
        calls = [
            ("a", "open_file", (os.O_SYNC,), None),
            ("a", "append_cell", (5,), "EIO"),
        ]
        calls += build_session("b", ("append_cell", (6,), None))
        self.check_final_results("append", calls, [(6,), (5, 6)], [(6, 5)])

    def test_sync_calls_after_a_lost_append_fail(self):
        calls = [("b", "open_file", (0,), None), ("a", "open_file", (0,), None)]
        calls.append(("a", "append_cell", (5,), None))
        for function in ("sync_file", "link_file", "rename_link"):
            for results in ([None], ["ETIMEDOUT", None], [None, "EIO"], ["EIO", None]):
                syncs = [("b", function, (), result) for result in results]
                is_reported = results[0] == "EIO" and function == "sync_file"
                expectations = ([(5,), ()], []) if is_reported else ([(5,)], [()])
                self.check_final_results("append", calls + syncs, *expectations)

    def test_later_append_hides_only_a_loss_that_its_node_has_reported(self):
        calls = [("b", "open_file", (0,), None), ("a", "open_file", (0,), None)]
        calls += [("c", "open_file", (0,), None), ("a", "append_cell", (5,), None)]
        for reporter, function in itertools.product("bc", ("link_file", "sync_file")):
            later_calls = [
                (reporter, "link_file", (), "EIO"),
                ("b", "append_cell", (6,), None),
            ]
            later_calls.append(("b", function, (), None))
            is_hidden = (reporter, function) == ("b", "link_file")
            expectations = ([(6,)], []) if is_hidden else ([(5, 6)], [(6,)])
            self.check_final_results("append", calls + later_calls, *expectations)

    def test_lost_lock_explains_eio_only_of_a_concurrent_change_on_its_node(self):
        faults = [Operation("", "faults", "1", "evict_running_node", (2,), 1, 3)]
        swap = Operation("1/a", "locks", "", "swap_cell", (), 2, 10, "EIO")
        for client, function, start, is_explained in (
            ("1/b", "create_file", 5, True),
            ("2/b", "create_file", 5, False),
            ("1/b", "create_file", 11, False),
            ("1/b", "read_file", 5, False),
        ):
            call = Operation(client, "names", "", function, (), start, start + 1, "EIO")
            self.assertEqual(
                not find_unexplained_eio([call], faults, [swap]), is_explained, call
            )

    def test_lost_lock_explains_eio_until_its_descriptor_is_closed(self):
        faults = [Operation("", "faults", "1", "evict_running_node", (2,), 3, 5)]
        calls = [
            Operation("1/a", "queued_locks", "", function, (), start, end, result)
            for function, start, end, result in (
                ("open_file", 1, 2, None),
                ("swap_cell", 4, 10, "EIO"),
                ("open_file", 20, 30, None),
                ("swap_cell", 31, 40, 0),
            )
        ]
        for start, is_explained in ((11, True), (21, False), (41, False)):
            call = Operation(
                "1/b", "settled", "", "change_value", (), start, start + 1, "EIO"
            )
            self.assertEqual(
                not find_unexplained_eio([call], faults, calls), is_explained, call
            )

    def test_eio_of_an_old_descriptor_needs_a_fault_and_a_failed_write_since_its_open(
        self,
    ):
        def build_call(client, function, argument, start, result, key="0/data"):
            return Operation(
                client, "settled", key, function, (argument,), start, start + 2, result
            )

        def is_explained(*calls, method="pread", victim="1"):
            first_read = build_call("1/a", "read_value", "pread", 10, 8)
            last_read = build_call("1/a", "read_value", method, 40, "EIO")
            fault = Operation("", "faults", victim, "stall_node", (2,), 21, 25)
            history = sorted(
                [first_read, *calls, last_read], key=lambda call: call.start
            )
            return not any(
                str(last_read) in violation
                for violation in find_unexplained_eio(history, [fault])
            )

        write = build_call("1/b", "sync_file", 9, 20, "EIO")
        self.assertTrue(is_explained(write))
        self.assertFalse(is_explained())
        self.assertFalse(is_explained(write, method="read"))
        self.assertFalse(is_explained(write, victim="2"))
        self.assertFalse(
            is_explained(write, build_call("1/a", "read_value", "pread", 30, "EIO"))
        )
        for fields in (
            {"result": None},
            {"client": "2/b"},
            {"key": "1/data"},
            {"start": 1, "end": 2},
            {"start": 50, "end": 51},
        ):
            self.assertFalse(is_explained(dataclasses.replace(write, **fields)), fields)

    def test_eio_of_a_rename_needs_a_fault_of_the_node_that_created_its_file(self):
        def build_change(client, arguments, start, result=None):
            return Operation(
                client,
                "settled",
                "0/name",
                "change_presence",
                arguments,
                start,
                start + 2,
                result,
            )

        def is_explained(*calls, method="rename", victim="1", fault_start=11):
            fault = Operation(
                "", "faults", victim, "restart_node", (2,), fault_start, fault_start + 2
            )
            removal = build_change("2/a", (False, method), 40, "EIO")
            return not find_unexplained_eio([*calls, removal], [fault])

        create = build_change("1/a", (True, "open"), 10)
        self.assertTrue(is_explained(create))
        self.assertFalse(is_explained(create, method="link"))
        self.assertFalse(is_explained(create, victim="3"))
        self.assertFalse(is_explained(create, fault_start=5))
        self.assertFalse(is_explained(create, fault_start=13))
        self.assertFalse(is_explained(create, build_change("3/a", (False, "link"), 20)))
        for fields in (
            {"result": "EEXIST"},
            {"arguments": (True, "symlink")},
            {"key": "1/name"},
        ):
            self.assertFalse(
                is_explained(dataclasses.replace(create, **fields)), fields
            )

    def test_timeout_with_eio_needs_a_fault_of_the_callers_node(self):
        call = Operation(
            "1/a", "overwrite", "", "write_cells", (), 10, 20, "EIO", duration=4.1
        )
        for victim, start, is_explained in (
            ("1", 15, True),
            (None, 15, True),
            ("2", 15, False),
            ("1", 25, False),
        ):
            fault = Operation(
                "", "faults", victim, "stall_node", (2,), start, start + 10
            )
            self.assertEqual(
                not find_unexplained_eio([call], [fault]), is_explained, fault
            )

    def test_timeout_of_an_append_needs_a_concurrent_fault_of_any_node(self):
        call = Operation(
            "1/a", "append", "", "append_cell", (), 10, 20, "EIO", duration=4.1
        )
        for start, is_explained in ((15, True), (25, False)):
            fault = Operation("", "faults", "2", "stall_node", (2,), start, start + 10)
            self.assertEqual(
                not find_unexplained_eio([call], [fault]), is_explained, fault
            )

    def test_timeout_of_a_close_needs_a_lease_period_and_a_fault_of_an_opener(self):
        for duration, fault_start, opener, open_key, open_start, is_explained in (
            (2.1, 15, "2/b", "file", 5, True),
            (2.1, 15, "2/b", "file", 12, True),
            (1.9, 15, "2/b", "file", 5, False),
            (2.1, 25, "2/b", "file", 5, False),
            (2.1, 15, "3/b", "file", 5, False),
            (2.1, 15, "2/b", "other", 5, False),
            (2.1, 15, "2/b", "file", 21, False),
        ):
            calls = [
                Operation(opener, "overwrite", open_key, "open_file", (), open_start),
                Operation(
                    "1/a", "overwrite", "file", "close_file", (), 10, 20, "EIO", duration
                ),
            ]
            fault = Operation(
                "", "faults", "2", "stall_node", (2,), fault_start, fault_start + 10
            )
            self.assertEqual(
                not find_unexplained_eio(calls, [fault]), is_explained, (calls, fault)
            )

    def test_descriptor_error_needs_a_fault_of_its_node_since_the_open(self):
        for function, error in (
            ("read_and_close_file", "ESTALE"),
            ("sync_file", "ESTALE"),
            ("read_cells", "EIO"),
            ("read_open_file", "EIO"),
            ("read_mapped_word", "EFAULT"),
            ("sync_file", "EFAULT"),
        ):
            calls = [
                Operation("1/a", "mappings", "", "open_file", (), i, i + 1)
                for i in (1, 10)
            ]
            calls.append(Operation("1/a", "mappings", "", function, (), 20, 30, error))
            for victim, start, is_explained in (
                ("1", 15, True),
                (None, 25, True),
                ("2", 25, False),
                ("1", 5, False),
                ("1", 35, False),
            ):
                fault = Operation(
                    "", "faults", victim, "stall_node", (2,), start, start + 1
                )
                with self.subTest(call=calls[-1], fault=fault):
                    self.assertEqual(
                        not find_unexplained_eio(calls, [fault]), is_explained
                    )

    def test_earlier_append_of_the_same_session_hides_no_loss_from_link(self):
        calls = [("b", "open_file", (0,), None), ("a", "open_file", (0,), None)]
        calls += [("a", "append_cell", (value,), None) for value in (5, 6)]
        self.check_final_results(
            "append", [*calls, ("b", "link_file", (), None)], [(5, 6)], [(5,)]
        )

    def test_enospc_needs_a_filled_volume(self):
        operations = build_sequence(
            ("a", "publish_file", (5,), None),
            ("a", "publish_file", (6,), "ENOSPC"),
            ("final", "read_final", (), 5),
        )
        for is_filled in (False, True):
            forbidden_errors = get_forbidden_errors(
                has_faults=True, is_volume_filled=is_filled
            )
            self.assertEqual(
                not check_workload("replace", operations, forbidden_errors), is_filled
            )
