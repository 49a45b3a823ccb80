package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One rendition of one encoder: what its shots are, and their files. Moment m is whole at 2 (m + 1) s, unless the feed is late. */
final class Feed {
    private static final int AD_FROM = 4;
    private static final int MAP_LASTS = 9;
    private static final int STATED_IV = 7;

    final String name;
    final int kbps;

    /** The whole ones since it last began afresh. */
    final List<Shot> made = new ArrayList<>();

    /** The one that has only so many parts yet, or null. */
    Shot growing;

    /** The one after that, as far as an MPD has to tell of it. */
    private Shot upcoming;

    int partsMade;
    boolean hasEnded;

    private final Story story;
    private final String encoder;
    private final EncoderFolder folder;
    private final Shots shots;
    private final int place;
    private final int lateMs;
    private final long firstNumber;
    private int run;
    private int moment;
    private int untilMoment;
    private int runFrom;
    private int timelineFrom;
    private long number;
    private Incident restart;
    private long resumesAt;
    /** Of the names of keys, maps and single files. */
    private String suffix = "";

    private int singleBytes;

    /** @param place among its encoder's */
    Feed(Story story, String encoder, String name, int place, EncoderFolder folder, Shots shots) {
        this.story = story;
        this.encoder = encoder;
        this.name = name;
        this.place = place;
        this.folder = folder;
        this.shots = shots;
        boolean isSpare = encoder.equals(DrawnEncoder.SPARE);
        kbps = 900 >> place;
        lateMs = (isSpare ? story.of(Trait.SPARE_LAG) : 0) + place * story.inHls(Trait.STAGGER);
        firstNumber = story.of(isSpare ? Trait.SPARE_FROM : Trait.FROM);
        number = firstNumber;
        untilMoment = story.of(Trait.MOMENTS);
    }

    boolean isDown() {
        return restart != null;
    }

    boolean isDone() {
        return moment >= untilMoment;
    }

    boolean hasParts() {
        return story.has(Trait.PARTS) && !name.equals("su");
    }

    boolean isInLadder() {
        return made.isEmpty() ? !isAbsent(moment) : !made.getLast().isAbsent;
    }

    int run() {
        return run;
    }

    long nextNumber() {
        return number;
    }

    /** Does nothing if it would not be back before the end. What is growing stays unfinished. */
    void restart(Incident incident, long nextNumber) {
        int back = Math.ceilDiv(incident.untilMs(), Story.SEGMENT_MS);
        if (back < untilMoment && !isDone() && !isDown()) {
            moment = Math.max(back, growing == null ? moment : moment + 1);
            restart = incident;
            resumesAt = nextNumber;
            hasEnded = incident.is(How.ENDING) && !made.isEmpty();
            growing = null;
            upcoming = null;
        }
    }

    /** Those that are not whole yet, and begin a period with other media. A cue's period may be announced late. */
    Stream<Shot> announced() {
        return Stream.of(growing, upcoming)
                .filter(shot -> shot != null && shot.beginsOtherMedia && !shot.isAbsent && shot.moment < untilMoment)
                .filter(shot -> made.isEmpty() || shot.moment > made.getLast().moment);
    }

    /** It makes one more. */
    void windDown() {
        untilMoment = Math.min(untilMoment, isDown() ? 0 : moment + 1);
    }

    /** Tells whether it has made anything. */
    boolean advance(long nowMs) {
        long partsDue = Math.min(Shot.PARTS, (nowMs - lateMs - (long) moment * Story.SEGMENT_MS) / Shot.PART_MS);
        int partsHad = growing == null ? 0 : partsMade;
        if (isDone() || partsDue <= partsHad || (!hasParts() && partsDue < Shot.PARTS)) {
            return false;
        }
        if (growing == null) {
            growing = begin();
            partsMade = 0;
        }
        while (partsMade < partsDue) {
            write(growing, partsMade++);
        }
        if (partsMade == Shot.PARTS) {
            made.add(growing);
            growing = null;
            moment++;
            number++;
        }
        return true;
    }

    private Shot begin() {
        if (restart != null) {
            comeBack();
        }
        Shot shot = new Shot(encoder, name, run, moment);
        putInPlace(shot, made.isEmpty() ? null : made.getLast());
        giveName(shot);
        giveBytes(shot);
        if (story.inHls(Trait.RANGES) > 0 && !name.equals("su") && !shot.isAd && shot.hasFile()) {
            shot.file = name + suffix + "-all" + shot.extension;
            shot.offset = singleBytes;
            singleBytes += shot.bytes.length();
        }
        shots.add(shot);
        if (story.has(Trait.DASH) && story.has(Trait.PARTS)) {
            upcoming = new Shot(encoder, name, run, moment + 1);
            putInPlace(upcoming, shot);
            if (upcoming.beginsOtherMedia) {
                giveName(upcoming);
            }
        }
        return shot;
    }

    private void comeBack() {
        run++;
        runFrom = moment;
        singleBytes = 0;
        hasEnded = false;
        suffix = restart.is(How.APPENDING) || story.has(Trait.UNIQUE) ? "-r" + run : "";
        if (!restart.is(How.APPENDING)) {
            made.clear();
            timelineFrom = moment;
            number = restart.is(How.RESUMING) ? resumesAt : firstNumber + (restart.is(How.CLOCKED) ? moment : 0);
        }
        restart = null;
    }

    private void putInPlace(Shot shot, Shot last) {
        int at = shot.moment;
        int inAd = story.has(Trait.ADS) ? at % story.of(Trait.ADS) - AD_FROM : -1;
        shot.isAd = inAd == 0 || inAd == 1;
        shot.number = number + at - moment;
        shot.serial = shot.isAd ? inAd : shot.number;
        shot.timelineFrom = timelineFrom;
        shot.mediaMs = (shot.isAd ? inAd : at - timelineFrom) * Story.SEGMENT_MS;
        boolean hasNewMap = story.changesMaps() && !shot.isAd && at % MAP_LASTS == 0;
        shot.isBreak = last != null && (last.run != run || last.isAd != shot.isAd || hasNewMap);
        shot.breaks = last == null ? 0 : last.breaks + (shot.isBreak ? 1 : 0);
        shot.beginsOtherMedia = shot.isBreak || (last != null && !absences(at).equals(absences(at - 1)));
        shot.periodFrom = last == null || shot.beginsOtherMedia || story.recurs(Trait.CUES, at) ? at : last.periodFrom;
        shot.isAbsent = isAbsent(at);
        int turn = at + 3 * place;
        boolean hasInput = story.during(Kind.BLACKOUT, (long) at * Story.SEGMENT_MS)
                .findAny()
                .isEmpty();
        shot.isGap = !shot.isAd && !story.has(Trait.DASH) && (!hasInput || story.recurs(Trait.GAPS, turn));
        shot.isLost = !shot.isAd && story.inHls(Trait.RANGES) == 0 && story.recurs(Trait.LOST, turn);
        shot.lostPart = story.recurs(Trait.LOST_PARTS, turn) ? 1 : -1;
    }

    private boolean isAbsent(int at) {
        return place > 0 && absences(at).stream().anyMatch(one -> one.concerns(name));
    }

    private List<Incident> absences(int at) {
        return story.during(Kind.ABSENT, (long) at * Story.SEGMENT_MS).toList();
    }

    private void giveName(Shot shot) {
        boolean isMp4 = story.has(Trait.MAPS) || story.has(Trait.DASH) || story.hasBoxes();
        shot.extension = name.equals("su") ? ".vtt" : isMp4 ? ".m4s" : ".ts";
        shot.prefix = shot.isAd ? "ad-" + name + "-" : name + (story.has(Trait.UNIQUE) ? "-r" + run : "") + "-";
        shot.file = shot.prefix + shot.serial + shot.extension;
        if (shot.extension.equals(".m4s")) {
            int era = story.changesMaps() ? shot.moment / MAP_LASTS : 0;
            String maker = story.of(Trait.MAPS) == 3 ? "" : " by " + (isShared() ? "both" : encoder) + run + " " + era;
            String map = shot.isAd ? "map of ad " + name : "map of " + name + maker;
            shot.mapFile = shot.isAd ? "ad-" + name + ".mp4" : name + suffix + "-init" + era + ".mp4";
            shot.map = story.hasBoxes() ? ShotBytes.map(name.equals("au"), map) : map;
            folder.writeIfOther(shot.mapFile, shot.map);
        }
    }

    private boolean isShared() {
        return name.equals("au") && story.of(Trait.SOUND) == 2;
    }

    private void giveBytes(Shot shot) {
        String content =
                shot.isAd ? "ad " + name + " " + shot.serial : isShared() ? "sound " + moment + "." : shot.label;
        int keys = story.inHls(Trait.KEYS);
        shot.bytes = content;
        if (name.equals("su")) {
            boolean isEmpty = story.of(Trait.SUBS) == 2 && (shot.isAd || moment % 13 != 12);
            shot.bytes = isEmpty ? "WEBVTT\n\n" : "WEBVTT\n\nNOTE " + content + "\n";
        } else if (story.hasBoxes()) {
            List<String> chunks = IntStream.range(0, Shot.PARTS)
                    .mapToObj(at -> ShotBytes.chunk(shot.mediaMs, at, content))
                    .toList();
            shot.bytes = String.join("", chunks);
            shot.parts = hasParts() ? chunks : List.of();
        } else if (keys > 0 && !shot.isAd) {
            int turn = keys == 1 ? 0 : (moment - runFrom) / (keys == 2 ? 4 : 1);
            shot.keyFile = name + suffix + "-" + turn + ".key";
            shot.key = ShotBytes.key(encoder + name + run + " " + turn);
            shot.iv = story.has(Trait.IMPLIED_IV) ? number : STATED_IV;
            shot.bytes = ShotBytes.encrypt(shot.key, shot.iv, content);
            folder.writeIfOther(shot.keyFile, shot.key);
        }
    }

    private void write(Shot shot, int part) {
        if (!shot.hasFile()) {
            folder.delete(shot.file);
            folder.delete(shot.partFile(part));
            return;
        } else if (shot.isAd) {
            folder.writeIfOther(shot.file, shot.bytes);
        } else if (part == 0 || hasParts()) {
            folder.write(shot.file, hasParts() ? shot.parts.get(part) : shot.bytes, part > 0 || shot.offset > 0);
        }
        if (hasParts() && shot.offset < 0 && story.hasPlaylists() && part != shot.lostPart) {
            folder.writeIfOther(shot.partFile(part), shot.parts.get(part));
        }
    }
}
