# Runs the stages of .ci/run, each of which is a shell function with a log in target/ci/.
# shellcheck shell=bash

logs=target/ci
rm -rf $logs
mkdir -p $logs
touch $logs/passed $logs/failed

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')

# A stage that fails does not keep the later ones from running.
in_turn() {
    local name start outcome
    trap - INT QUIT
    for name in "$@"; do
        start=$SECONDS
        # In the background, since bash ignores `set -e` inside any command whose status is being tested.
        # Background jobs ignore Ctrl-C unless they are told otherwise.
        (trap - INT QUIT; "$name") >"$logs/$name.txt" 2>&1 &
        if wait $!; then outcome=passed; else outcome=failed; fi
        echo "$name" >>$logs/$outcome
        echo "stage $name $outcome in $((SECONDS - start)) s" | tee -a $logs/summary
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
report() {
    local name
    cat $logs/passed $logs/failed | while read -r name; do
        echo "=== $name ==="
        cat "$logs/$name.txt"
    done
    while read -r name; do
        echo "=== what failed in $name ==="
        { grep -a -A14 'panicked at' "$logs/$name.txt" || cat "$logs/$name.txt"; } | cut -c1-500 | tail -n 60
    done <$logs/failed
    cat $logs/summary
    echo "It took $SECONDS s."
}

stop_if_failed() {
    [ ! -s $logs/failed ] || { report; exit 1; }
}
