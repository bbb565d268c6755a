# Runs the stages of .ci/run, each of which is a shell function with a log in target/ci/.
# shellcheck shell=bash

logs=target/ci
rm -rf $logs
mkdir -p $logs
touch $logs/stages

# Clusters keep their files in memory if there is room, since a disk that they all shared would stall them for seconds.
least_scratch_kib=$((8 << 20))
scratch=$(mktemp -d /dev/shm/ci-XXXX 2>/dev/null || true)
if [ -z "$scratch" ] || [ "$(df -Pk "$scratch" | awk 'NR == 2 { print $4 }')" -lt $least_scratch_kib ] ||
    findmnt -no OPTIONS -T "$scratch" | grep -q noexec; then
    [ -z "$scratch" ] || rmdir "$scratch"
    scratch=$(mktemp -d)
fi
chmod 1777 "$scratch" # PostgreSQL does not run as root.
trap 'cp "$scratch/host.jsonl" $logs; $as_root rm -rf "$scratch"' EXIT

# It ends with this shell. No `wait` must wait for it.
python3 .ci/host.py $logs >"$scratch/host.jsonl" &
disown

in_scratch() {
    TMPDIR=$scratch "$@"
}

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')

# A stage that fails does not keep the later ones from running.
in_turn() {
    local name start outcome
    trap - INT QUIT
    for name in "$@"; do
        start=$EPOCHSECONDS
        # In the background, since bash ignores `set -e` inside any command whose status is being tested.
        # Background jobs ignore Ctrl-C unless they are told otherwise.
        (trap - INT QUIT; "$name") >"$logs/$name.txt" 2>&1 &
        if wait $!; then outcome=passed; else outcome=failed; fi
        echo "$name $outcome $start $EPOCHSECONDS" >>$logs/stages
        echo "stage $name $outcome in $((EPOCHSECONDS - start)) s" | tee -a $logs/summary
    done
}

# Each argument is a list of stages that run in turn.
side_by_side() {
    local list names
    for list in "$@"; do
        read -ra names <<<"$list"
        in_turn "${names[@]}" &
    done
    wait
}

# on_cores FIRST COUNT COMMAND.. binds the calling shell to those cores, so it must run in the background.
on_cores() {
    local chosen="${cores[*]:$1:$2}"
    trap - INT QUIT
    taskset -pc "${chosen// /,}" $BASHPID >/dev/null
    "${@:3}"
}

# The logs of a failed test's nodes are long, so what failed is said again at the end.
# The last line sums up all of cargo's results in cargo's own form, and no other line has that form.
report() {
    local name
    sort -s -k2,2r $logs/stages | while read -r name _; do
        echo "=== $name ==="
        sed 's/^test result:/of these tests:/' "$logs/$name.txt"
    done
    python3 .ci/closing.py $logs "$scratch/host.jsonl" | tee $logs/closing
}

stop_if_failed() {
    if grep -q ' failed ' $logs/stages; then
        report
        exit 1
    fi
}
