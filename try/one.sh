#!/bin/bash
# one.sh WORKLOAD SECONDS "ENV=..;ENV=..": one variant, stopped when its load ends
here=$(dirname $(readlink -f $0)); D=${D:-/tmp/try}; rm -rf $D; mkdir -p $D/stats
IFS=';' read -ra kv <<<"$3"; for x in "${kv[@]}"; do export "$x"; done
export TW_STATS=$D/stats TW_JVM="$TW_JVM -Xlog:gc:file=$D/stats/gc-%p:timemillis"
taskset -c ${CPUS:-0-31} ${TW:-$here/../tidewater} bench --workload ${W:-$1} --out $D/out --warm-up 12 --every 4 > $D/log 2>&1 &
B=$!
until grep -q 'Before time zero' $D/log || ! kill -0 $B 2>/dev/null; do sleep 0.2; done
t0=$(date +%s); s0=$(head -1 /proc/stat; grep ' vda ' /proc/diskstats)
until grep -q "^ *$2 s: .*open" $D/log || ! kill -0 $B 2>/dev/null; do sleep 0.2; done
t1=$(date +%s); s1=$(head -1 /proc/stat; grep ' vda ' /proc/diskstats)
N=$(pgrep -P $B); kill -9 $B $N 2>/dev/null; wait $B 2>/dev/null
echo "== $3"; python3 $here/sum.py $D $t0 $t1 "$s0" "$s1" || tail -3 $D/log
sleep 1; rm -rf $D/out; sync
