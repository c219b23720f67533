#!/bin/bash
# next.sh WORKLOAD SECONDS COUNT VARIANT...: the next COUNT variants
w=$1; s=$2; c=$3; shift 3; v=("$@"); f=/tmp/try-count-$(basename $PWD)
for _ in $(seq $c); do n=$(cat $f 2>/dev/null || echo 0); echo $((n+1)) > $f; $(dirname $0)/one.sh $w $s "${v[n % ${#v[@]}]}" 2>&1; done
