#!/bin/sh
# Patroni runs this to make a standby. The copy gets its name only once it is whole, and a standby.
set -eu
for it; do
    case $it in
        --programs=*) programs=${it#*=} ;;
        --datadir=*) folder=${it#*=} ;;
        --connstring=*) source=${it#*=} ;;
    esac
done
rm -rf "$folder.draft"
# The server's own timeout is for standbys, and would end a copy whose disk pauses.
export PGOPTIONS="-c wal_sender_timeout=10min"
"$programs/pg_basebackup" --checkpoint=fast --dbname="$source" --pgdata="$folder.draft"
touch "$folder.draft/standby.signal"
sync "$folder.draft/standby.signal" "$folder.draft"
mv -T "$folder.draft" "$folder"
sync "$folder/.."
