# Stands in for the manual's machines. Each is a folder and an address on loopback.

# guide PAGE WORDS [EDIT] runs the page's first example with those words. The edit, for sed, fills in its blanks.
guide() {
    example "$@" > ~/example
    printf '\n=== %s.md\n%s\n' "$1" "$(cat ~/example)"
    eval "$(cat ~/example)"
}

example() {
    local files
    files=($(grep -lF -e "$2" ~/examples/"$1".*))
    echo "${files##*.}" >> ~/ran
    sed -e "${3-}" "$files"
}

# on 'ADDRESS...' COMMAND... runs the command on each of those machines.
on() {
    for HOST in $1; do (
        export MACHINE_ROOT=~/machines/$HOST
        mkdir -p /etc/systemd/system /usr/local/bin
        cd "$MACHINE_ROOT"
        unset "${!PENNYRAIL_@}"
        "${@:2}"
    ) done
}

systemctl() {
    if [[ $1 != enable && -e pid ]]; then end TERM; fi
    if [[ $1 == enable || $1 == restart ]]; then
        local start
        start=$(sed -n '/^ExecStart=/,/[^\\]$/{s/^ExecStart=//;p}' /etc/systemd/system/pennyrail.service)
        sh -ac ". /etc/pennyrail/env; exec $start" >> log 2>&1 &
        echo $! > pid
    fi
}

# Waits until the node has let go of its port.
end() {
    kill "-$1" "$(cat pid)" 2> /dev/null || true
    while grep -qs pennyrail "/proc/$(cat pid)/cmdline" || (: < "/dev/tcp/$HOST/7100") 2> /dev/null; do sleep 0.1; done
    rm pid
}

# Nothing vouches for a folder that has been copied, just as for one whose machine has lost power.
cut_power() {
    end KILL
    cp -a /var/lib/pennyrail/data copy
    rm -r /var/lib/pennyrail/data
    mv copy /var/lib/pennyrail/data
}

lose_disk() {
    end KILL
    rm -r /var/lib/pennyrail/data
}

# The walks need no root, and the program is built already.
id() { :; }
chown() { :; }
cargo() { :; }
runuser() { "${@:4}"; }
install() { if [[ $2 == -o ]]; then command install -d "${@:4}"; else command install "$@"; fi; }

finish() {
    if [[ $? != 0 ]]; then tail -n 15 ~/machines/*/log || true; fi
    kill -KILL $(cat ~/machines/*/pid) 2> /dev/null || true
    kill $(jobs -p) 2> /dev/null || true
    wait
}
trap finish EXIT

# Step 3 of deploy.md. The machines take turns among three zones.
set_up() {
    local n=${HOST: -1}
    cp -r "${1-$HOME/pennyrail-kit}" pennyrail-kit
    guide deploy 'id pennyrail' "1c NAME=n$n MACHINE=m$n ZONE=z$(((n - 1) % 3 + 1)) ADDRESS=$HOST"
}

start() { guide deploy 'systemctl enable'; }

# deploy 'ADDRESS...' leaves the account 1001 with 5,000.
deploy() {
    guide deploy 'pennyrail credentials'
    guide deploy 'mkdir -m 700'
    on "$1" set_up
    on 10.0.0.1 guide deploy 'pennyrail init' "${2-}"
    on "$1" start
    guide deploy 'pennyrail currency'
}

# An edit for `deploy`, so that a replacement need not wait for minutes.
short_lease='s/pennyrail init/& --lease 8s/'

healthy() { until pennyrail status > /dev/null; do sleep 1; done; }

# has ACCOUNT BALANCE waits for a credit that is on its way.
has() { until pennyrail balance "$1" --json | jq -e ".balance == $2"; do sleep 1; done; }

# says WORDS COMMAND... fails unless the command prints those words.
says() {
    "${@:2}" > ~/said
    cat ~/said
    grep -qF -e "$1" ~/said
}
