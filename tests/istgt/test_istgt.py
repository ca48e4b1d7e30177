"""Real mounts on istgt, which has no FUA and no APTPL."""

import json
import os
import pathlib
import re
import signal
import subprocess
import tempfile
import unittest

from cluster import TIMEOUT_SECONDS, start_process, wait_until
from hosts import Host, start_target

THREAD_COUNT = 2
UNLIMITED_COUNT = 1 << 32
DIRECTORY_COUNT = 16  # As in node_load.cc.
# PERSISTENT RESERVE OUT, COMPARE AND WRITE and WRITE(16).
WRITE_OPCODES = {0x5F, 0x89, 0x8A}


class IstgtTest(unittest.TestCase):
    def setUp(self):
        # Without its write cache, istgt writes synchronously, so its file is in memory.
        directory = tempfile.TemporaryDirectory(prefix="diskbound-istgt-", dir="/dev/shm")
        self.directory = pathlib.Path(self.enterContext(directory))
        self.addCleanup(self.print_logs)
        urls = self.enterContext(start_target(self.directory))
        self.hosts = [Host(self.directory / f"host{index}", urls) for index in range(3)]
        # istgt takes a second for each login, so this host has one path.
        self.admin_host = Host(self.directory / "admin", urls[:1])
        self.publishers = []
        self.admin_host.run_command("mkfs", "--accept-quarantine", "--slots", "8", "--lease-period", "8s")

    def tearDown(self):
        # A load cannot end while it waits for a paused node.
        for host in self.hosts:
            host.stop_node(signal.SIGKILL)

    def print_logs(self):
        for path in sorted(self.directory.glob("*.log")):
            print(
                f"== {path.name}",
                *path.read_text(errors="replace").splitlines()[-12:],
                sep="\n",
            )

    def start_load(self, host, operation, owner, counts, **options):
        command = [
            os.environ["NODE_LOAD_BINARY"],
            operation,
            host.mount_point,
            "--owner",
            owner,
        ]
        command += ["--seconds", 900, "--counts", *counts]
        if "stderr" in options:
            command.append("--log")
        return self.enterContext(
            start_process(*command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, **options)
        )

    def start_publishing(self, host):
        """Returns the owner number of the tiles."""
        owner = len(self.publishers)
        with open(self.directory / f"{owner}.acknowledgements", "w") as log:
            counts = [UNLIMITED_COUNT] * THREAD_COUNT
            self.publishers.append(self.start_load(host, "publish", owner, counts, stderr=log))
        self.wait_for_progress(owner)
        return owner

    def get_acknowledged_counts(self, owner):
        log = (self.directory / f"{owner}.acknowledgements").read_text()
        counts = dict(re.findall(r"<ack \d+ (\d+) (\d+)>", log))
        return [int(counts.get(str(thread), 0)) for thread in range(THREAD_COUNT)]

    def wait_for_progress(self, owner):
        initial_counts = self.get_acknowledged_counts(owner)

        def has_progressed():
            pairs = zip(initial_counts, self.get_acknowledged_counts(owner), strict=True)
            return all(count >= initial_count + 20 for initial_count, count in pairs)

        wait_until(has_progressed, f"each thread of owner {owner} publishes")

    def wait_for_report(self, load):
        return json.loads(load.communicate(timeout=TIMEOUT_SECONDS)[0])

    def stop_publishing(self, owner):
        """Returns the errors that the load met."""
        self.publishers[owner].terminate()
        return self.wait_for_report(self.publishers[owner])["errors"]

    def list_live_nodes(self):
        nodes = json.loads(self.admin_host.run_command("status", "--json").stdout)["nodes"]
        return sorted(node["name"] for node in nodes if node["state"] != "quarantined")

    def test_probe_accepts_the_lun_without_reservations(self):
        report = json.loads(self.hosts[1].run_command("probe", "--json").stdout)
        checks = {check["name"]: check for check in report["checks"]}
        self.assertEqual(checks.pop("reservations")["verdict"], "warning")
        self.assertEqual({check["verdict"] for check in checks.values()}, {"passed"}, checks)
        self.assertIn("write cache disabled", checks["durability"]["detail"])
        process = self.admin_host.run_command("registrations", exit_code=1)
        self.assertIn("not a SCSI LUN with persistent reservations", process.stderr)

    @unittest.skipUnless(os.geteuid() == 0, "dropping single capabilities needs root")
    def test_unsupported_host_is_refused_unless_overridden(self):
        host = self.hosts[1]
        hide_loop_devices = 'mount --bind /dev/null /dev/loop-control && exec "$@"'
        for prefix, remedy in [
            (["setpriv", "--bounding-set", "-sys_ptrace"], "CAP_SYS_PTRACE"),
            (["setpriv", "--bounding-set", "-sys_admin"], "CAP_SYS_ADMIN"),
            (["setpriv", "--bounding-set", "-dac_read_search"], "CAP_DAC_READ_SEARCH"),
            (["unshare", "--mount", "sh", "-c", hide_loop_devices, "sh"], "modprobe -a fuse loop"),
        ]:
            with self.subTest(remedy):
                for command in (["probe"], ["mount", host.mount_point]):
                    process = host.run_command(
                        *command, exit_code=1, prefix=prefix, checks_host=True
                    )
                    self.assertIn(remedy, process.stderr)
                process = host.run_command("probe", prefix=prefix)
                self.assertRegex(process.stdout, f"warning .*{remedy}")
        self.assertEqual(self.list_live_nodes(), [])
        host.mount_volume(["setpriv", "--bounding-set", "-sys_ptrace"])
        self.assertEqual(self.list_live_nodes(), [host.name])
        self.assertIn("CAP_SYS_PTRACE", host.directory.with_suffix(".log").read_text())

    @unittest.skipUnless(os.geteuid() == 0, "the host check needs root")
    def test_kernel_is_refused_if_sendfile_uses_the_page_cache(self):
        host = self.hosts[1]
        is_affected = "from its page cache" in host.run_command("probe").stdout
        host.run_command("probe", exit_code=int(is_affected), checks_host=True)
        if is_affected:
            process = host.run_command("mount", host.mount_point, exit_code=1, checks_host=True)
            self.assertIn("host sendfile", process.stderr)

    def test_mkfs_needs_a_flag_without_reservations(self):
        process = self.admin_host.run_command("mkfs", "--force", exit_code=1)
        self.assertIn("--accept-quarantine", process.stderr)

    def test_write_cache_without_fua_is_refused_by_every_writer(self):
        host = self.admin_host
        (host.directory / "clears_wce").unlink()
        self.assertIn("volatile write cache", host.run_command("probe", exit_code=1).stdout)
        for exit_code, *command in [
            (1, "mkfs", "--force"),
            (1, "grow"),
            (8, "fsck", "--repair"),
            (1, "mount", host.mount_point),
        ]:
            process = host.run_command(*command, exit_code=exit_code)
            self.assertIn("volatile write cache", process.stderr)
        host.run_command("fsck")
        host.run_command("scrub")
        host.run_command("extract", self.directory / "output")

    def test_read_only_commands_send_no_write(self):
        for name, *arguments in [
            ["status"],
            ["metrics"],
            ["top", "--count=1"],
            ["fsck"],
        ]:
            with self.subTest(name):
                opcodes = {opcode for opcode, _ in self.admin_host.trace_command(name, *arguments)}
                self.assertIn(0x88, opcodes, "READ(16)")
                self.assertEqual(opcodes & WRITE_OPCODES, set())

    def test_scrub_stores_its_result_without_a_plain_write(self):
        opcodes = {opcode for opcode, _ in self.admin_host.trace_command("scrub")}
        self.assertNotIn(0x8A, opcodes, "WRITE(16)")
        self.assertIn("last scrub, finished", self.admin_host.run_command("status").stdout)

    def test_kernel_timeout_is_30_seconds(self):
        timeouts = {timeout for _, timeout in self.admin_host.trace_command("probe")}
        self.assertEqual(timeouts, {30_000})

    def test_acknowledged_tiles_survive_a_killed_and_a_paused_node(self):
        survivor, killed, paused = self.hosts
        for host in self.hosts:
            host.mount_volume()
        for index in range(DIRECTORY_COUNT):
            (survivor.mount_point / f"tiles{index}").mkdir()
        survivor_owner, killed_owner, paused_owner = map(self.start_publishing, self.hosts)
        survivor.fail_path(1)
        paused.fail_path(2)
        self.wait_for_progress(paused_owner)

        killed.stop_node(signal.SIGKILL)
        paused.node.send_signal(signal.SIGSTOP)
        wait_until(
            lambda: self.list_live_nodes() == [survivor.name],
            "both nodes are taken over",
        )
        self.wait_for_progress(survivor_owner)
        paused.node.send_signal(signal.SIGCONT)
        # Their unsynced writes may have failed.
        self.stop_publishing(killed_owner)
        self.stop_publishing(paused_owner)
        killed.mount_volume()
        wait_until(
            lambda: paused.name in self.list_live_nodes(),
            "the paused node has rejoined",
        )
        for owner in [survivor_owner, *map(self.start_publishing, [killed, paused])]:
            self.assertEqual(self.stop_publishing(owner), [])

        for owner in range(len(self.publishers)):
            counts = self.get_acknowledged_counts(owner)
            reader = paused if owner == survivor_owner else survivor
            report = self.wait_for_report(self.start_load(reader, "read", owner, counts))
            self.assertEqual((report["errors"], report["counts"]), ([], counts))
            print(f"owner {owner}: {sum(counts)} tiles verified")
        self.assertEqual([host.stop_node(signal.SIGTERM) for host in self.hosts], [0, 0, 0])
        report = json.loads(killed.run_command("fsck", "--verify-data", "--json").stdout)
        self.assertEqual(report["problem_count"], 0)
