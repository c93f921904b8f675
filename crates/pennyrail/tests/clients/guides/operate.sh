# A cluster's ordinary life: machines come, restart and go.
deploy '10.0.0.1 10.0.0.2 10.0.0.3 10.0.0.4'
on '10.0.0.5 10.0.0.6 10.0.0.7 10.0.0.8 10.0.0.9' set_up
on '10.0.0.5 10.0.0.6 10.0.0.7 10.0.0.8 10.0.0.9' start
until [[ $(pennyrail nodes | grep -cE 'serving|idle') == 9 ]]; do sleep 1; done
says n9 guide deploy 'pennyrail nodes'

on 10.0.0.1 guide deploy 'systemctl restart'
guide deploy readyz
healthy
says '9 of 9 up' guide monitor 'pennyrail status' '/^\$ /!d; s///'

guide upgrade pennyrail-old
guide upgrade 'command -v'
on 10.0.0.1 cp ~/pennyrail-kit/pennyrail .
on 10.0.0.1 guide upgrade 'systemctl restart'
guide upgrade readyz
guide upgrade 'pennyrail upgrade'

guide deploy 'pennyrail drain'
on 10.0.0.1 guide deploy 'systemctl disable'
guide deploy 'pennyrail remove'
guide scale 'pennyrail drain' 's/^systemctl/on 10.0.0.3 &/'
on 10.0.0.2 guide cloud 'pennyrail leave'

on '10.0.0.1' set_up
on '10.0.0.1' start
until spare=$(pennyrail fleet | grep -oP '^release: \K\w+'); do sleep 1; done
says 'may be switched off, and' guide scale 'pennyrail fleet' "/^\\$ /!d; s///; s/n24/$spare/"

guide cloud 'replicas 5'
until pennyrail shards --json | jq -e 'all(.shards[]; .replicas | length == 5)'; do sleep 1; done
has 1001 5000
