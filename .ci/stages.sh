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

# Each argument is "CORES: STAGE..", where CORES is how many its stages get for themselves, or "all" to share all.
# A machine that has too few cores for that runs one stage at a time.
side_by_side() {
    local group count first=0 wanted=0
    for group in "$@"; do
        [ "${group%%:*}" = all ] || wanted=$((wanted + ${group%%:*}))
    done
    for group in "$@"; do
        count=${group%%:*}
        read -ra names <<<"${group#*:}"
        if [ $wanted -gt ${#cores[@]} ]; then
            in_turn "${names[@]}"
        elif [ "$count" = all ]; then
            in_turn "${names[@]}" &
        else
            on_cores "${cores[*]:first:count}" "${names[@]}" &
            first=$((first + count))
        fi
    done
    wait
}

# Binds the calling shell to the cores, so it must run in the background.
on_cores() {
    taskset -pc "${1// /,}" $BASHPID >/dev/null
    in_turn "${@:2}"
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
        { grep -a -A3 'panicked at' "$logs/$name.txt" || cat "$logs/$name.txt"; } | cut -c1-500 | tail -n 60
    done <$logs/failed
    cat $logs/summary
    echo "It took $SECONDS s."
}

stop_if_failed() {
    [ ! -s $logs/failed ] || { report; exit 1; }
}
