package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Key;
import hearthcast.server.directory.Keepers;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A change to control's state. The records' names are part of the log's format. One that can be constructed must be safe to
 * apply, since an exception there would stop every replica at the same entry.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Command {
    /** The first command of a new cluster, which its leader makes from the cluster's folder. */
    record Found(ClusterSpec spec, Key master, String enrolmentTokenHash) implements Command {}

    /** Only in stored logs. It took the next serial; an empty region meant the first. */
    record Enrol(String region) implements Command {}

    /** Takes the next serials for homes in these regions, unless the token that they showed has been replaced. */
    record EnrolAll(List<Integer> regions, int ledgerGroups, String tokenHash) implements Command {
        public EnrolAll {
            regions = List.copyOf(regions);
        }

        EnrolAll(List<Integer> regions, ServerSettings settings) {
            this(regions, settings.spec().ledgerGroups(), settings.keys().enrolmentTokenHash());
        }

        List<Long> ids(Outcome outcome) {
            return IntStream.range(0, regions.size())
                    .mapToObj(nth -> Enrolled.id(ledgerGroups, regions.get(nth), outcome.value() + nth))
                    .toList();
        }
    }

    /** Keeps a piece of a table of ISPs, for a {@link SetIsps} to name. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record StageIsps(byte[] piece) implements Command {}

    /** Puts the table of ISPs into force whose pieces have these hashes. */
    record SetIsps(List<String> hashes) implements OfSettings {
        public SetIsps {
            hashes = List.copyOf(hashes);
        }
    }

    /** Changes nothing, and so tells the version in force. */
    record Barrier() implements Command {}

    /** An unpublish or a purge that found nothing to remove. It still covers what a server that is yet to be heard may know. */
    record Gone(String name, boolean isPurge) implements OfCatalog {}

    /** What control learns from the servers after it has lost changes. Nobody else may give these commands. */
    sealed interface OfRecall extends Command {}

    /** Outranks a version that other nodes hold. */
    record CatchUp(long version, ServerSettings settings) implements OfRecall {}

    /** Another copy is from a later era than control's own, so a calendar has gone back. Control's own commands are the latest. */
    record Outrank(long era) implements OfRecall {}

    sealed interface OfPages extends OfRecall {}

    /**
     * What another copy has of some title ids.
     *
     * @param winsTies see {@link Unstamped}
     */
    record MergeEditions(List<StampedEdition> editions, boolean winsTies) implements OfPages {
        public MergeEditions {
            editions = List.copyOf(editions);
        }
    }

    /** Marks from its pages. A revocation or pardon without a stamp counts unless it has one here. */
    record MergeMarks(List<NamedMark> marks) implements OfPages {
        record NamedMark(String what, Mark mark) {}

        public MergeMarks {
            marks = List.copyOf(marks);
        }
    }

    /** The rest of that copy, less its revocations. */
    record MergeSettings(long version, ServerSettings settings) implements OfRecall {}

    /** After {@code recover}, makes the state as doubtful as a restored one. */
    record SetBack(long recoveries) implements OfRecall {}

    /** The same for a log that lacks the cluster's founding, though the cluster has run. {@code blank} stands in for a state. */
    record Refound(Found blank, long recoveries) implements OfRecall {}

    /** Where a founding's title ids and serials {@linkplain FirstIds begin}, unless it has given some out. 0 leaves either as it is. */
    record StartIds(int title, long serial) implements OfRecall {}

    /**
     * Ends the doubt. The leader has worked out the {@link Skips}, and {@link CopyMerge#resume the settings}.
     *
     * @param changed only in logs of 0.6.0 and earlier, where {@code settings} are those of version {@code heard}
     */
    record Resume(
            long heard,
            ServerSettings settings,
            long version,
            int nextTitle,
            long nextSerial,
            List<Server> unheard,

            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> changed,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean blind,

            @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Optional<Long> statedCap)
            implements OfRecall {}

    /** These servers follow control again, or have left the cluster. */
    record Heard(List<Server> servers) implements OfRecall {}

    sealed interface OfCatalog extends Command {}

    record Allocate(int count) implements OfCatalog {}

    /** Takes an id for a draft of this name, and takes over those that the same package left unfinished. */
    record Begin(String name, String fingerprint, boolean inPlace, Nonce nonce) implements OfCatalog {
        Begin(String name, String fingerprint, boolean inPlace) {
            this(name, fingerprint, inPlace, Nonce.NONE);
        }
    }

    /**
     * Lists a title. The edition that it replaces stays playable by its id.
     *
     * @param since when its publisher began: see {@link Removals}
     */
    record Publish(
            Title title,

            @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Optional<Predecessor> after,

            @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Optional<Long> since)
            implements OfCatalog {
        Publish(Title title, Optional<Predecessor> after) {
            this(title, after, Optional.empty());
        }

        Publish(Title title) {
            this(title, Optional.empty());
        }
    }

    /** Counts a publisher that may take this live edition over from now on, with no further word to control. */
    record StandBy(int edition) implements OfCatalog {}

    /** Takes a {@link StandBy} back, for a publisher that has never claimed the edition. */
    record StandDown(int edition) implements OfCatalog {}

    /** This live edition's programme is over, so no audience is expected for it any more. */
    record End(int edition) implements OfCatalog {}

    /** The same, on the word of an origin that has its last index. */
    record EndStored(int edition) implements OfCatalog {}

    /** This in-place edition has new URLs, which too few origins hold to vouch for each other. */
    record Relink(int edition, long linksVersion) implements OfCatalog {}

    /** Purges those of these uploads that have never been listed. */
    record Discard(List<Integer> ids) implements OfCatalog {
        public Discard {
            ids = List.copyOf(ids);
        }
    }

    /** Purges those of these editions that a later one has replaced. */
    record Expire(List<Integer> ids) implements OfCatalog {
        public Expire {
            ids = List.copyOf(ids);
        }
    }

    /** Commits titles whose ids the caller chose. */
    record Load(List<Title> titles) implements OfCatalog {
        public Load {
            titles = List.copyOf(titles);
        }
    }

    record Unpublish(String name) implements OfCatalog {}

    record Purge(String name) implements OfCatalog {}

    record SetPopularity(Map<String, Double> shares) implements OfCatalog {
        public SetPopularity {
            shares = Map.copyOf(shares);
        }
    }

    /** By title's name. An empty URL takes the fallback away. */
    record SetFallbacks(Map<String, String> urls) implements OfCatalog {
        public SetFallbacks {
            urls = Map.copyOf(urls);
        }
    }

    sealed interface OfSettings extends Command {}

    sealed interface Reshape extends OfSettings {}

    record Apply(ClusterSpec spec) implements Reshape {}

    /** The same, on the operator's word that the origins which it moves have stopped. */
    record ApplyMoving(ClusterSpec spec) implements Reshape {}

    /** A change that rests on copies which its caller has found on origins. Control makes it from that change and a parameter. */
    sealed interface OfCopies extends Command {
        Command change();

        /** Why those copies no longer do, or empty. */
        String refusalIn(ControlState.View now, long nowMs);
    }

    /** Retires origins, unless the {@link OriginDuties} are no longer those that were checked, or the check is too old. */
    record ApplyChecked(Reshape change, long holdings, long untilMs) implements OfCopies {
        @Override
        public String refusalIn(ControlState.View now, long nowMs) {
            return nowMs <= untilMs
                            && OriginDuties.digest(
                                            now.settings().spec(), now.pages().values())
                                    == holdings
                    ? ""
                    : OriginDuties.CHANGED;
        }
    }

    /** Lists a title, unless any of these {@linkplain Keepers#bits origins} has been retired since its copies there were counted. */
    record PublishCounted(Publish change, long origins) implements OfCopies {
        @Override
        public String refusalIn(ControlState.View now, long nowMs) {
            return (origins & ~Keepers.bits(now.settings().spec().origins())) == 0 ? "" : OriginDuties.RETIRED;
        }
    }

    /** The addresses of the hosts that are names. The leader looks them up, since replicas might not agree. */
    record SetLookups(Map<String, List<String>> found) implements OfSettings {
        public SetLookups {
            found = found.entrySet().stream()
                    .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, each -> List.copyOf(each.getValue())));
        }
    }

    record SetCap(long bytesPerS) implements OfSettings {}

    record ConfirmShare(int origin, long version) implements OfSettings {}

    record PledgeShare(int origin, long version) implements OfSettings {}

    /** The origin that is listed at this address asks that its share be its seat's alone. */
    record ClaimShare(String address, String seat) implements OfSettings {}

    /** The same, on the operator's word that the origin in the former seat has stopped. */
    record HandShareOver(String address, String seat) implements OfSettings {}

    /** See {@link hearthcast.client.directory.CapSplit#need}. */
    record NeedDirectoryShare(String scheduler, long bytesPerS) implements OfSettings {}

    /** What the leader's {@link hearthcast.core.cap.ShareWarden} has found. */
    record ReviewShares(
            List<Integer> absent,
            List<Integer> back,
            Map<Integer, Long> expired,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Map<Integer, Long> lapsed)
            implements OfSettings {
        public ReviewShares {
            absent = List.copyOf(absent);
            back = List.copyOf(back);
            expired = Map.copyOf(expired);
            lapsed = Map.copyOf(lapsed);
        }
    }

    record ConfirmDirectoryShare(String scheduler, long version) implements OfSettings {}

    /** What the leader gives when origins have the whole cap, as after an upgrade from 0.4.0 or a restore of its backup. */
    record ShareCapWithDirectory() implements OfSettings {}

    record SetPeerUpload(boolean on) implements OfSettings {}

    /** Gives every title this fallback, and new titles too. Empty takes them all away. */
    record SetDefaultFallback(String template) implements OfSettings {}

    record LeaveOut(int ppm) implements OfSettings {}

    record Drain(String scheduler, boolean on) implements OfSettings {}

    record Revoke(long home, boolean on) implements OfSettings {}

    /** All of them or none. */
    record RevokeAll(List<Long> homes, boolean on) implements OfSettings {
        public RevokeAll {
            homes = List.copyOf(homes);
        }
    }

    /** Makes servers accept the next epoch, before any home has a key in it. It replaces a key that was only prepared. */
    record PrepareEpoch(Key master) implements OfSettings {}

    /** Begins the prepared epoch, unless its key is no longer the one that the caller has seen reach the servers. */
    record UseEpoch(
            int epoch,
            int changeOverS,

            @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Optional<Key> master)
            implements OfSettings {}

    /** Drops every earlier key, and with it the receipts made under it. */
    record RetireEpochs() implements OfSettings {}

    /** As 0.4.0 gave it, with the promise that the keys let nobody in again. */
    record RetireKeepingReceipts() implements OfSettings {}

    /** The same, but homes that were off meanwhile can come back with their passes. */
    record RetireRoutinely() implements OfSettings {}

    /**
     * What the leader makes of that, with its calendar and the operator's. Those above go by the directory's version, which never
     * comes back from a calendar that was ahead.
     */
    record RetireDated(long oneMs, long otherMs) implements OfSettings {
        Retirement.Moment moment() {
            return new Retirement.Moment(Math.min(oneMs, otherMs), Math.max(oneMs, otherMs));
        }
    }

    /** Every rotation of the public keys so far, and new ones. */
    record Rotate(List<Rotation> all) implements OfSettings {
        public Rotate {
            all = List.copyOf(all);
        }
    }

    record SetEnrolmentToken(String hash) implements OfSettings {}

    /** Accepts devices' tokens under this public key. It voids those under another, so that takes {@code replaces}. */
    record SetTokenKey(String key, boolean replaces) implements OfSettings {}

    record SetTokensOnly(boolean on) implements OfSettings {}

    /** Empty for all day. */
    record SetFillHours(String hours) implements OfSettings {}

    record SetFillBudget(long bytesPerS) implements OfSettings {}

    /** Suspends these homes' lending, or lifts that. All of them or none. */
    record Suspend(List<Long> homes, boolean on) implements OfSettings {
        public Suspend {
            homes = List.copyOf(homes);
        }
    }

    /** Only in logs of 0.6.0 and earlier, for {@link OldRestores}. */
    sealed interface OldRecall extends OfRecall {}

    /** One page of a server's directory. */
    record CatchUpPage(int number, CatalogPage page) implements OldRecall {}

    /** A {@link TakeListing} of later editions of names that are listed here. */
    record RelistKeeping(List<Title> titles) implements OldRecall {}

    /**
     * What that directory's names lead to, in place of earlier editions here, and the editions that it has unpublished.
     *
     * @param since what has been set here from this version on is left alone
     */
    record TakeListing(long since, List<Title> listed, Map<Integer, String> unpublished) implements OldRecall {
        public TakeListing {
            listed = List.copyOf(listed);
            unpublished = Map.copyOf(unpublished);
        }
    }

    /** Editions that can be played in that directory, and that players may finish though their names lead elsewhere. */
    record KeepPlayable(List<Title> titles) implements OldRecall {}

    /**
     * What changes under one title id, from that directory: fallbacks by name, and titles that are live here.
     *
     * @param since what has been set here from this version on is left alone
     */
    record Refresh(long since, Map<String, String> fallbacks, List<Title> live) implements OldRecall {
        public Refresh {
            fallbacks = Map.copyOf(fallbacks);
            live = List.copyOf(live);
        }
    }

    /** Purges those of these editions that no name leads to, since a purge would have covered them had control known them. */
    record Erase(List<Integer> ids) implements OldRecall {}

    /** The rest of that directory, from a late server. */
    record TakeIn(long version, ServerSettings settings) implements OldRecall {}

    /** The same from a server that control was waiting for, whose drains and pardons count one by one. */
    record TakeInAwaited(long version, ServerSettings settings) implements OldRecall {}

    /** Stands for the {@link Losses#changedIn notes} of commands that were lost, whose effects this version has. */
    record Note(long version, List<String> changed) implements OldRecall {
        public Note {
            changed = List.copyOf(changed);
        }
    }

    /** Replaced editions that a server knows to have been unpublished. */
    record StopPlaying(List<Integer> editions) implements OldRecall {
        public StopPlaying {
            editions = List.copyOf(editions);
        }
    }
}
