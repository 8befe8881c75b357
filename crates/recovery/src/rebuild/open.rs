//! Beginning a scan, or going on with one: the nodes, the record of edits, and the fleet.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::Result;
use client::Client;
use ledger::{DroppedTokens, Remains};
use protocol::{Secrets, Volume, edits::RowId, to_coordinator::View};
use wire::Network;

use super::Rebuild;
use crate::{
    Config, conflicts, coverage, date,
    edits::Record,
    fleet::{self},
    keys,
    nodes::Nodes,
    progress::Progress,
    retired,
    snapshot::Bases,
};

impl Rebuild {
    pub async fn open(config: Config, secrets: &Secrets) -> Result<Rebuild> {
        let network = Network::new(secrets);
        let named = config.consent.retired.as_deref();
        let mut nodes = Nodes::at(&network, &config.nodes, named.unwrap_or_default()).await?;
        let cluster = Some(nodes.high_water_mark.cluster);
        let mut remains = Remains::open_unless_of_another(&config.ledger, cluster).await?;
        remains.set_date(date::by_vote(&nodes, &config.consent.tell).await);
        if remains.was_migrated {
            let what = "The ledger's format has been upgraded, whatever follows, so earlier versions \
                        can no longer use it";
            (config.consent.tell)(what.into());
        }
        if let Some(backup) = fleet::backup(&nodes, &remains)? {
            nodes.note_undone_retirements(backup);
        }
        let earlier = remains.progress::<Progress>()?.map(Progress::noting_guesses_in_ledger);
        let resumed = earlier.as_ref().is_some_and(|it| it.has_included(&nodes));
        let mut progress = match earlier {
            Some(earlier) if resumed => earlier,
            earlier => Progress {
                sources: Some(retired::sources(&nodes, &remains)),
                ..Progress::new(&nodes, coverage::presume(&nodes, &remains))
            }
            .with_guesses_of(earlier),
        };
        let is_the_same_list = resumed && progress.nodes == nodes.fingerprints();
        nodes.high_water_mark = progress.high_water_mark;

        let backup = fleet::backup(&nodes, &remains)?;
        nodes.opened_keys = keys::open(&keys::recover(&nodes, backup, secrets)?, secrets);
        if named.is_none() && !resumed {
            retired::check_known(&nodes, &remains)?;
        }
        let (has_backup, keys) = (backup.is_some(), fleet::keys(&nodes, backup, secrets));
        // What was given up for this very list needs no leave again.
        let have_passed = is_the_same_list && progress.stage.replaces();
        let is_waived = |volume| have_passed || config.consent.volumes.contains(&volume);
        let mut absent = coverage::check(&nodes, &remains, &progress.presumed, is_waived)?;
        let code = nodes.high_water_mark.code;
        // Another secret may close the gap.
        let has_a_new_key = keys.iter().any(|key| !progress.keys.contains(key));
        let has_news = progress.gap.is_some() && has_a_new_key;
        let is_beyond_f =
            |absent: &BTreeMap<_, _>| absent.values().any(|&it| it > code.tolerance());
        // No refusal would have these read again.
        let gives_up_unread =
            progress.unread.iter().any(|it| config.consent.volumes.contains(&it.id.volume));
        let may_have_healed = progress.is_refused
            || (gives_up_unread || progress.is_beyond_f && !is_beyond_f(&absent))
                && !progress.stage.replaces();
        if !resumed {
            remains.start_over(&progress).await?;
        } else if !is_the_same_list || may_have_healed || has_news {
            // The counts have a node that has gone, or the fault that it was refused for has passed.
            progress = progress.looking_again(&nodes);
            progress.has_edits &= !has_news && (progress.has_every_edit || !may_have_healed);
            remains.look_again(&progress).await?;
        }
        // What an earlier run lacked may be readable now. No progress has the tokens that it is to keep.
        let mut record = None;
        if progress.has_edits && (!progress.has_every_edit || progress.tokens_from.is_some()) {
            let found = Record::collect(&nodes, &mut remains, keys.clone(), &progress).await?;
            if found.collected > progress.rows_collected {
                progress = Progress { has_edits: false, ..progress.looking_again(&nodes) };
                remains.look_again(&progress).await?;
            }
            record = Some(found);
        }
        if !progress.has_edits {
            if resumed {
                // Nothing would judge the rows of a node that has been left out since.
                remains.forget_edits_before(RowId::MAX, &progress).await?;
            }
            let found = Record::collect(&nodes, &mut remains, keys.clone(), &progress).await?;
            nodes.all.iter_mut().for_each(|node| node.is_salvaging |= found.is_hidden_by(node));
            let is_waived = |volume| config.consent.volumes.contains(&volume);
            absent = coverage::check(&nodes, &remains, &progress.presumed, is_waived)?;
            // A confirmed row is on the holders of over 2f shards of that volume.
            progress.may_lack_last_edits = absent.get(&Volume(0)) > Some(&(2 * code.tolerance()));
            let (settings, consent) = (config.settings, &config.consent);
            let bases = Bases {
                nodes: &nodes,
                network: &network,
                secrets,
                keys: &keys,
                settings,
                consent,
                progress: &progress,
            };
            let record = record.insert(bases.choose(&mut remains, found).await?);
            record.check(has_backup, &config.consent, &mut progress)?;
            record.dead.tell(&config.consent.tell);
            conflicts::judge(&mut remains, &mut progress, &record.bypassed, &config.consent.tell)
                .await?;
            progress.settings = record.settings.last(has_backup, progress.verdicts.as_ref());
            (progress.has_edits, progress.keys) = (true, keys);
            let presumed = retired::presumed(&nodes, fleet::backup(&nodes, &remains)?, &progress);
            progress.presumed_retired.extend(presumed);
        }
        nodes.note_recorded_undoings(&progress.undone);
        let backup = fleet::backup(&nodes, &remains)?;
        let overruled = retired::review(&nodes, backup, &config.consent, &mut progress)?;
        let empty = nodes.empty.iter().map(|it| format!("Going on without {it}, which is empty"));
        empty.for_each(&config.consent.tell);
        for (volume, shards) in &absent {
            (config.consent.tell)(format!(
                "Going on without {shards} of the {} shards of volume {volume}",
                code.shards()
            ));
        }
        let is_beyond_f = is_beyond_f(&absent);
        progress.has_every_edit &= !is_beyond_f;
        progress.is_beyond_f |= is_beyond_f;
        progress.is_short |= is_beyond_f || config.consent.blobs;
        if let Some(times) = &progress.lacks_edits {
            (config.consent.tell)(format!(
                "Going on without the edits of buckets, names, holds and tokens {times}, and without \
                 any token that is older"
            ));
        }
        if let Some(times) = &progress.lacked_edits {
            (config.consent.tell)(format!(
                "An earlier rebuild went on without the edits {times}. They are still missing, unless \
                 the nodes that it lacked are listed now"
            ));
        }
        if let Some(times) = &remains.lacks_edits {
            (config.consent.tell)(format!(
                "An earlier rebuild of this ledger went on without the edits {times}. To look for \
                 them again, begin with a backup from before that, or with an empty database"
            ));
        }
        let tolerance = nodes.high_water_mark.code.tolerance();
        let settings =
            fleet::settings(backup, &progress, config.settings, tolerance, &config.consent);
        let edits_bytes = remains.edits_bytes().await?;
        let fleet = fleet::recover(&nodes, &progress, &remains, settings, secrets, edits_bytes)?;
        for name in overruled.iter().filter(|name| fleet.keeps(name)) {
            (config.consent.tell)(format!("{name} stays on your word, though it may have retired"));
        }
        let (client, to_read) = (Client::new(network, &[], 1 << 30), fleet.to_read(remains.now));
        let page = 2 * to_read.settings.page_size.extents();
        client.assume(View {
            commit_number: fleet.commit_number,
            fleet: Arc::new(to_read),
            access: Arc::default(),
        });
        let dropped = progress.tokens_from.zip(record).map(|(first, record)| DroppedTokens {
            but: record.granted_from(first),
            is_gap_open: progress.gap == Some(RowId::MAX),
            may_lack_last_edits: progress.may_lack_last_edits,
        });
        let (consent, has_taken_over) = (config.consent, false);
        Ok(Rebuild {
            remains,
            nodes,
            client,
            fleet,
            dropped,
            has_taken_over,
            uncopied: BTreeSet::new(),
            progress,
            page,
            consent,
            resumed,
        })
    }
}
