# Backups, two rehearsals, and a cluster's replacement on new machines.
old='10.0.0.1 10.0.0.2 10.0.0.3 10.0.0.4' new='10.0.1.1 10.0.1.2 10.0.1.3 10.0.1.4' spare='10.0.9.1 10.0.9.2 10.0.9.3'
deploy "$old" "$short_lease"
kept=$(pennyrail key) lost=$(pennyrail key)
pennyrail pay reserve:PNY 1001 5000 --key "$kept"
guide backup backup-every
guide backup 'backups prune'
backup=$(pennyrail backup | tail -1)
cluster=$(pennyrail backups list | sed -nE '1s/.*\b([0-9a-f]{16})\b.*/\1/p')
pennyrail pay reserve:PNY 1001 7 --key "$lost"
until grep -s "$lost" lost.csv; do
    sleep 1
    guide backup 'backups lost' "s/NAME/$backup/"
done
guide analytics 'backups cut' "s/NAME/$backup/"
test -s cut.csv
until guide backup 'backups roll'; do sleep 1; done

# Steps 4 to 6 on these machines, with a further edit of step 4.
restore() {
    on "${1%% *}" guide backup 'pennyrail init' "s/^BACKUP=[^ ]* OLD=[^ ]*/BACKUP=$backup OLD=$cluster/; $2"
    on "$1" guide backup 'systemctl enable'
    guide backup 'until pennyrail audit'
    says 'already paid' guide backup 'pennyrail statement' "s/KEY/$kept/"
    has 1001 10000
}

(unset "${!PENNYRAIL_@}" && guide backup 'pennyrail up' "s/NAME/$backup --base-port $BASE_PORT/; s/^/exec /") &
until [[ -s rehearsal/cluster.json ]]; do kill -0 $! && sleep 1 || exit; done
kill $!
wait $!

(
    guide backup rehearsal-kit
    on "$spare" set_up ~/rehearsal-kit
    restore "$spare" 's/--replace $OLD//'
    on "$spare" systemctl stop pennyrail
)
has 1001 10007

guide backup 'fence --move-to'
on "$old" guide backup data.old
guide backup 'pennyrail credentials'
on "$new" set_up
on "$new" guide backup ledger-2
guide backup 'backups list --from'
restore "$new" 's/--replace $OLD/& --nodes 4/'
says '1h' guide backup 'fence --lease'
