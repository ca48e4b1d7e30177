# shellcheck shell=bash
# shellcheck disable=SC2034 # The scenarios use the variables.
# Shared by the scenario scripts. docs/internals/benchmarks.md lists the environment variables.
#
# A scenario exits with 0 if every answer was right and fsck was clean. Missed performance targets
# are printed and do not change the exit code.
set -euo pipefail

repository=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
diskbound=$(realpath "${DISKBOUND:-$repository/build/diskbound}")
node_count=${NODES:-64}
lun_size=${LUN_SIZE:-48G}
results_directory=$(realpath -m "${RESULTS:-$repository/build/results/$(basename "$0")}")
cluster_directory=
device=
fsck_seconds=
fsck_wrapper=()
bench_target=()
background_pid=
# The lab's programs run unprivileged, six directories deep.
lab_options=(--depth 6)
if ((EUID == 0)); then
  lab_options+=(--uid 65534)
fi
# Both faults last from 12 s to 34 s, past the takeover. The other intervals give the reference rate.
fault_options=(--duration 40s --interval 2s --fault kill-node@12s+22s --fault pause-node@12s+22s)
# The slot table of a volume with 256 slots: its compare-and-writes are the heartbeats.
heartbeat_selection=(--kind caw --sectors 256-511)
remaining_count=

mkdir -p "$results_directory"
: >"$results_directory/targets.txt"

stop_background_process() {
  if [[ -n $background_pid ]]; then
    kill "$background_pid" 2>/dev/null || true
    wait "$background_pid" || true
    background_pid=
  fi
}

# After a failure, the logs and a LUN on disk stay for inspection.
finish_scenario() {
  local exit_code=$?
  stop_background_process
  if [[ -n $cluster_directory ]]; then
    "$diskbound" cluster down --directory "$cluster_directory" || true
    echo "The cluster's files are in $cluster_directory" >&2
  fi
  echo
  cat "$results_directory/targets.txt"
  if ((exit_code == 0)); then
    echo "PASSED: all data verified. The reports are in $results_directory"
  else
    echo "FAILED. The reports are in $results_directory"
  fi
}
trap finish_scenario EXIT
trap 'exit 1' HUP INT TERM

# run_parts FUNCTION PART...: calls FUNCTION with each part that PARTS selects, by default all.
run_parts() {
  local part
  for part in ${PARTS:-}; do
    if [[ " ${*:2} " != *" $part "* ]]; then
      echo "PARTS contains '$part'; expected some of: ${*:2}" >&2
      return 1
    fi
  done
  for part in ${PARTS:-${*:2}}; do
    "$1" "$part"
  done
}

# start_cluster NODE_COUNT PROFILE [OPTION...]: the options are those of `cluster up`.
start_cluster() {
  cluster_directory=$(mktemp --directory --tmpdir diskbound-XXXXXX)
  chmod o+x "$cluster_directory"
  local -a extra_options
  read -ra extra_options <<<"${CLUSTER_OPTIONS:-}"
  "$diskbound" cluster up --directory "$cluster_directory" --nodes "$1" --profile "${@:2}" \
    "${extra_options[@]}"
  device=$(<"$cluster_directory/device")
  bench_target=(--cluster "$cluster_directory")
}

# start_memory_cluster NODE_COUNT PROFILE [OPTION...]: keeps the host's disk out of the figures.
start_memory_cluster() {
  start_cluster "$@" --memory --size "$lun_size" --preallocate "${PREALLOCATE:-0}"
}

# control_cluster COMMAND [OPTION...]
control_cluster() {
  "$diskbound" cluster "$@" --directory "$cluster_directory"
}

get_available_bytes() {
  df --block-size 1 --output=avail "$cluster_directory/mnt/0" | tail --lines 1
}

# Unmounts the nodes, runs fsck, and deletes the cluster.
stop_cluster() {
  control_cluster down --keep-disk-server --strict
  time_command fsck_seconds "${fsck_wrapper[@]}" "$diskbound" fsck "$device"
  remove_cluster
}

remove_cluster() {
  control_cluster down --strict
  rm -rf --one-file-system "$cluster_directory"
  cluster_directory=
}

# time_command VARIABLE COMMAND...: stores the elapsed seconds in VARIABLE.
time_command() {
  local start=${EPOCHREALTIME/,/.}
  "${@:2}"
  printf -v "$1" %s "$(jq -n "${EPOCHREALTIME/,/.} - $start")"
}

# run_bench NAME WORKLOAD [OPTION...]: runs on "${bench_target[@]}", and writes NAME.json.
run_bench() {
  echo "== $1: diskbound bench ${*:2}" >&2
  "$diskbound" bench "${@:2}" --json "${bench_target[@]}" >"$results_directory/$1.json"
}

# query_report NAME FILTER: applies a jq filter to a report.
query_report() {
  jq --exit-status "$2" "$results_directory/$1.json"
}

# print_figure DESCRIPTION VALUE [OPERATOR TARGET]: VALUE and TARGET are jq expressions.
print_figure() {
  local value outcome='' target=''
  value=$(jq -n "($2) * 1000 | round / 1000")
  if (($# > 2)); then
    target=" (target $3 $(jq -n "($4) * 1000 | round / 1000"))"
    outcome=$(jq -nr "if ($2) $3 ($4) then \"met\" else \"MISSED\" end")
  fi
  printf '%-7s%s: %s%s\n' "$outcome" "$1" "$value" "$target" >>"$results_directory/targets.txt"
}

# print_result NAME DESCRIPTION FILTER [OPERATOR TARGET]: print_figure for a value in a report.
print_result() {
  local value
  value=$(query_report "$1" "$3")
  print_figure "$1, $2" "$value" "${@:4}"
}

# print_publish_results NAME [MINIMUM_RATE [MAXIMUM_P99]]
print_publish_results() {
  print_result "$1" tiles/s .phases.publish.tiles.per_second ${2:+'>=' "$2"}
  print_result "$1" 'p99 (ms)' '.phases.publish.tiles | (.survivors // .).latency_ms.p99' \
    ${3:+'<' "$3"}
}

# print_ingest_results NAME
print_ingest_results() {
  print_result "$1" 'ingest (GB/s)' '.phases.publish.scenes.bytes_per_second / 1e9'
  print_result "$1" 'slowest scene, from its due time (ms)' .phases.publish.scenes.latency_ms.max
}

# print_rate_during_faults NAME: for a run with "${fault_options[@]}".
print_rate_during_faults() {
  print_result "$1" 'tiles/s with one node dead and one paused' \
    '.phases.publish.tiles.survivors.during_faults | map(.per_second) | min' '>=' \
    "0.9 * $(query_report "$1" '.phases.publish.tiles.intervals | .[:6] + .[17:20] | map(.per_second) | add / length')"
  print_survivor_results "$1"
}

# print_survivor_results NAME: the worst figures of the other nodes while one had a fault.
print_survivor_results() {
  local periods='.phases.publish.tiles.survivors.during_faults | map(select(.fault | test("node")))'
  print_result "$1" "survivors' p99 during a node fault (ms)" "$periods | map(.latency_ms.p99) | max"
  print_result "$1" "survivors' maximum during a node fault (ms)" \
    "$periods | map(.latency_ms.max) | max" '<' 1000
}

# Each mount and each rejoin after an eviction uses one incarnation.
count_remaining_incarnations() {
  "$diskbound" status "$device" --json | jq .remaining_incarnation_count
}

# print_evictions DESCRIPTION EXPECTED_COUNT: since the previous call.
print_evictions() {
  local previous_count=$remaining_count
  remaining_count=$(count_remaining_incarnations)
  print_figure "$1, evictions and rejoins" "$previous_count - $remaining_count" == "$2"
}

# run_ceiling_bench NAME NODE_COUNT WORKLOAD [OPTION...]: on a new in-memory filesystem.
run_ceiling_bench() {
  local directory
  cmake --build "$repository/build" --target ceiling_filesystem >&2
  directory=$(mktemp --directory --tmpdir diskbound-XXXXXX)
  mapfile -t bench_target < <(seq --format "$directory/%.0f" "$2")
  mkdir "${bench_target[@]}"
  # Huge pages keep page faults from dominating the measurement.
  GLIBC_TUNABLES=glibc.malloc.hugetlb=1 \
    "$repository/build/bench/ceiling_filesystem" "$lun_size" "${bench_target[@]}" &
  background_pid=$!
  until mountpoint --quiet "${bench_target[-1]}"; do
    kill -0 "$background_pid"
    sleep 0.1
  done
  run_bench "$1" "${@:3}"
  stop_background_process
  rmdir "${bench_target[@]}" "$directory"
}

# run_cluster_bench NAME NODE_COUNT PROFILE WORKLOAD [OPTION...]: on a new volume in memory.
run_cluster_bench() {
  start_memory_cluster "$2" "$3"
  run_bench "$1" "${@:4}"
  stop_cluster
}
