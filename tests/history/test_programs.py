"""Unmodified Python, SQLite and coreutils beside a paused peer, a killed peer and a LUN outage.

Each program must give the right result or fail with a message. Where waiting is enough, it must
give the right result.
"""

import contextlib
import dataclasses
import os
import sqlite3
import subprocess
import time

from cluster import TIMEOUT_SECONDS, start_file_holder, start_process
from cluster_test_case import ClusterTestCase, write_file

LINES = [f"{index:07}\n" for index in range(20_000)]
SYNCED_TEXT = "".join(LINES[:15_000])
UNSYNCED_TEXT = "".join(LINES[15_000:])
OVERWRITTEN_TEXT = "".join(f"{index:07}\n" for index in range(20_000, 25_000))
APPENDED_TEXT = "".join(f"{index}\n" for index in range(100))
OLD_TARGET_TEXT = "old target\n"
ROW_COUNT = 500
REDIRECTIONS = "3<source 4>>source"


@dataclasses.dataclass(frozen=True)
class Program:
    """`script` runs in a directory that has the files `source` and `target`.

    After a success, `output_name` holds the text of `source`, followed by `added_text`.
    With `has_descriptors`, `source` is open from the start. An append beside such descriptors
    commits at once, so the peer's unsynced write is an overwrite instead.
    """

    script: str
    output_name: str = "target"
    added_text: str = ""
    is_publisher: bool = False
    has_descriptors: bool = False

    def get_synced_text(self):
        return SYNCED_TEXT + (OVERWRITTEN_TEXT if self.has_descriptors else "")


def make_python_script(statements):
    return f"python3 -u -c 'import os, shutil\n{statements}'"


PROGRAMS = {
    "python_lines": Program(
        make_python_script('open("target", "w").writelines(list(open("source")))')
    ),
    "python_read": Program(
        make_python_script('open("target", "w").write(open("source").read())')
    ),
    "python_copyfileobj": Program(
        make_python_script(
            'shutil.copyfileobj(open("source", "rb"), open("target", "wb"))'
        )
    ),
    "python_copyfile": Program(
        make_python_script('shutil.copyfile("source", "target")')
    ),
    # Descriptors 3 and 4 have been open since before the fault.
    "python_open_reader": Program(
        make_python_script('open("target", "w").writelines(list(open(3)))'),
        has_descriptors=True,
    ),
    "python_open_appender": Program(
        # The lookup of `stat` queues in the node while an append waits.
        "(sleep 0.5; stat source) & "
        + make_python_script("for index in range(100): print(index)")
        + " >&4",
        "source",
        APPENDED_TEXT,
        has_descriptors=True,
    ),
    "python_move": Program(
        make_python_script('shutil.move("source", "target")'), is_publisher=True
    ),
    "python_replace": Program(
        make_python_script('os.replace("source", "target")'), is_publisher=True
    ),
    "perl_move": Program(
        """perl -MFile::Copy -e 'move("source", "target") or die $!' """,
        is_publisher=True,
    ),
    "cat": Program("cat <&3 >target", has_descriptors=True),
    "cp": Program("cp source target"),
    "dd": Program("dd if=source of=target bs=64K conv=fsync"),
    "sort": Program("sort -o target source"),
    "tail": Program("tail -n 100000 source >target"),
    "tee": Program("seq 0 99 | tee -a source", "source", APPENDED_TEXT),
    "mv": Program("mv source target", is_publisher=True),
    "ln": Program("ln -f source target", is_publisher=True),
}


def make_opposite_variant(name, program):
    """Returns the name and the copy of `program` with the other value of `has_descriptors`."""
    if not program.has_descriptors:
        return f"{name}_beside_descriptors", dataclasses.replace(
            program, has_descriptors=True
        )
    script = f"exec {REDIRECTIONS}; {program.script}"
    return f"{name}_beside_append", dataclasses.replace(
        program, script=script, has_descriptors=False
    )


PROGRAMS |= dict(make_opposite_variant(*item) for item in PROGRAMS.items())
JOURNAL_MODES = ("delete", "truncate")
SQLITE_SCRIPT = (
    f"sqlite3 -bail -cmd '.timeout {TIMEOUT_SECONDS * 1000}' catalog "
    "'update tiles set version = version + 10'"
)

# In the process of start_file_holder.
open_connections = []


def create_database(path):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("create table tiles(version, data)")
        connection.executemany(
            "insert into tiles values(0, randomblob(1000))", [()] * ROW_COUNT
        )


def start_transaction(path, journal_mode):
    """The cache is too small for the transaction, so uncommitted pages reach the database."""
    connection = sqlite3.connect(path)
    connection.execute(f"pragma journal_mode={journal_mode}")
    connection.execute("pragma cache_size=10")
    connection.execute("update tiles set version = version + 1, data = zeroblob(1000)")
    open_connections.append(connection)


def finish_writes(descriptors):
    for descriptor in descriptors:
        os.fsync(descriptor)
    for connection in open_connections:
        connection.commit()


def write_unsynced_text(descriptors):
    for descriptor in descriptors:
        os.pwrite(descriptor, UNSYNCED_TEXT.encode(), len(SYNCED_TEXT))


class ProgramTest(ClusterTestCase):
    def prepare_programs(self, lease_period):
        """Starts a shell per program on node 1, which waits for a line."""
        writer, self.root = self.start_nodes(lease_period=lease_period)
        programs = PROGRAMS | dict.fromkeys(JOURNAL_MODES, Program(SQLITE_SCRIPT))
        self.processes = {}
        for name, program in programs.items():
            (writer / name).mkdir()
            write_file(writer / name / "source", program.get_synced_text().encode())
            write_file(writer / name / "target", OLD_TARGET_TEXT.encode())
            if name in JOURNAL_MODES:
                create_database(writer / name / "catalog")
            pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
            redirections = REDIRECTIONS if program.has_descriptors else ""
            command = f"exec {redirections}; echo; read line; {program.script}"
            self.processes[name] = self.enterContext(
                start_process("sh", "-c", command, cwd=self.root / name, **pipes)
            )
            self.processes[name].stdout.readline()

    def start_programs(self):
        for process in self.processes.values():
            print(file=process.stdin, flush=True)

    def start_writer(self, call):
        """Leaves node 0 with open transactions, and with unsynced writes to every `source`."""
        writer = self.cluster.mount_points[0]
        for mode in JOURNAL_MODES:
            call(start_transaction, writer / mode / "catalog", mode)
        descriptors = []
        for name, program in PROGRAMS.items():
            flags = os.O_WRONLY | (0 if program.has_descriptors else os.O_APPEND)
            descriptors.append(call(os.open, writer / name / "source", flags))
        self.cluster.run_fault_command(0, "--hold", *self.cluster.select_data_writes())
        call(write_unsynced_text, descriptors)
        return descriptors

    def check_program(self, name, source_text, must_fail):
        program, process = PROGRAMS[name], self.processes[name]
        _, errors = process.communicate(timeout=TIMEOUT_SECONDS)
        self.assertEqual(process.returncode != 0, must_fail, errors)
        self.assertIn("Input/output error" if must_fail else "", errors)
        expected = OLD_TARGET_TEXT if must_fail else source_text + program.added_text
        actual = (self.root / name / program.output_name).read_text()
        self.assertTrue(
            actual == expected, f"got {len(actual)} bytes, expected {len(expected)}"
        )
        if must_fail:
            self.assertTrue((self.root / name / "source").read_text() == source_text)

    def check_database(self, name, version):
        _, errors = self.processes[name].communicate(timeout=TIMEOUT_SECONDS)
        self.assertEqual((self.processes[name].returncode, errors), (0, ""))
        with contextlib.closing(
            sqlite3.connect(self.root / name / "catalog")
        ) as connection:
            self.assertEqual(
                connection.execute("pragma integrity_check").fetchall(), [("ok",)]
            )
            rows = connection.execute(
                "select version, count(*) from tiles group by 1"
            ).fetchall()
        self.assertEqual(rows, [(version, ROW_COUNT)])

    def check_results(
        self, database_version, has_new_text=False, has_lost_writes=False
    ):
        for name, program in PROGRAMS.items():
            source_text = (
                SYNCED_TEXT + UNSYNCED_TEXT
                if has_new_text
                else program.get_synced_text()
            )
            with self.subTest(name):
                self.check_program(
                    name, source_text, has_lost_writes and program.is_publisher
                )
        for name in JOURNAL_MODES:
            with self.subTest(f"sqlite_{name}"):
                self.check_database(name, database_version)

    def test_programs_wait_for_a_paused_writer(self):
        self.prepare_programs(lease_period=60)
        with start_file_holder() as call:
            descriptors = self.start_writer(call)
            self.cluster.control_member("pause", 0)
            self.start_programs()
            time.sleep(4)
            self.cluster.control_member("resume", 0)
            self.cluster.end_faults()
            call(finish_writes, descriptors)
        self.check_results(database_version=11, has_new_text=True)

    def test_programs_read_but_do_not_publish_the_files_of_a_killed_writer(self):
        self.prepare_programs(lease_period=12)
        with start_file_holder() as call:
            self.start_writer(call)
            self.cluster.control_member("kill", 0)
        self.cluster.end_faults()
        self.start_programs()
        self.check_results(database_version=10, has_lost_writes=True)

    def test_programs_wait_for_the_end_of_a_lun_outage(self):
        self.prepare_programs(lease_period=4)
        self.cluster.run_fault_command(None, "--hold")
        self.start_programs()
        time.sleep(2.5 * self.cluster.lease_period)
        self.cluster.end_faults()
        self.check_results(database_version=10)
