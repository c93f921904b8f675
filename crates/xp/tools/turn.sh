#!/bin/bash
# Each call plays the next line of a plan: the switches, a |, the random factors, a |, and what to show.
set -e
n=$(($(cat count 2>/dev/null || echo 0) + 1)); echo $n > count
IFS='|' read -r base factors show < <(sed -n ${n}p "$2")
here=$(dirname "$0")
python3 $here/run.py run --bin "$1" --real 1 --dur 150 --cc 21-31 --base "trace=16 $base" --w 0.5 --factors "$factors"
echo "$base"; python3 $here/see.py run 10-45 50-100 $show | grep -v 'blocked\|clients pass' | sed 's/kinds [^m]*moving/mov/; s/, over 0.7, 2, 5//; s/,[0-9]*,[0-9]*,[0-9]* / /g' | sed '/^genlag/!s/^\(.\{330\}\).*/\1/' | if [[ $show = *[tp]* ]]; then grep -v '^handoffs\|median window'; else cat; fi
