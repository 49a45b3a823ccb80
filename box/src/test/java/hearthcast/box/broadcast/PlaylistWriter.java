package hearthcast.box.broadcast;

import java.util.List;
import java.util.Objects;

/** Writes a {@link DrawnEncoder}'s HLS. */
final class PlaylistWriter {
    /** So many of the last segments are listed with their parts. */
    private static final int PARTED = 2;

    private final Story story;
    private final StringBuilder text = new StringBuilder("#EXTM3U\n");
    private Shot last;
    private String keyFile;
    private String mapFile;

    private PlaylistWriter(Story story) {
        this.story = story;
    }

    static String top(Story story, List<Feed> ladder) {
        List<String> names = ladder.stream().map(feed -> feed.name).toList();
        String codecs = ",CODECS=\"vp09.00.10.08" + (names.contains("au") ? ",mp4a.40.2\"" : "\"");
        String attributes = (story.hasBoxes() ? codecs : "")
                + (names.contains("au") ? ",AUDIO=\"a\"" : "")
                + (names.contains("su") ? ",SUBTITLES=\"s\"" : "");
        StringBuilder text = new StringBuilder("#EXTM3U\n");
        for (Feed feed : ladder.reversed()) {
            text.append(
                    switch (feed.name) {
                        case "au" -> "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"en\",URI=\"au.m3u8\"\n";
                        case "su" -> "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"en\",URI=\"su.m3u8\"\n";
                        default ->
                            "#EXT-X-STREAM-INF:BANDWIDTH=" + feed.kbps + "000" + attributes + "\n" + feed.name
                                    + ".m3u8\n";
                    });
        }
        return text.toString();
    }

    static String media(Story story, Feed feed, List<Shot> listed) {
        PlaylistWriter writer = new PlaylistWriter(story);
        writer.head(feed, listed.getFirst());
        for (int at = 0; at < listed.size(); at++) {
            writer.opening(listed.get(at), at >= listed.size() - PARTED ? Shot.PARTS : 0);
            writer.segment(listed.get(at));
        }
        if (feed.hasEnded) {
            writer.line("#EXT-X-ENDLIST");
        } else if (feed.growing != null && feed.growing.hasFile()) {
            writer.opening(feed.growing, feed.partsMade);
        }
        return writer.text.toString();
    }

    private void head(Feed feed, Shot first) {
        line("#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:2");
        if (feed.hasParts()) {
            line("#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.6");
            line("#EXT-X-PART-INF:PART-TARGET=" + (story.of(Trait.PARTS) == 2 ? "0.50034" : "0.5"));
        }
        line("#EXT-X-MEDIA-SEQUENCE:" + first.number);
        long breaksBefore = first.breaks - (first.isBreak ? 1 : 0);
        if (breaksBefore > 0) {
            line("#EXT-X-DISCONTINUITY-SEQUENCE:" + breaksBefore);
        }
        if (story.has(Trait.EVENT)) {
            line("#EXT-X-PLAYLIST-TYPE:EVENT");
        }
    }

    /** All that comes before its {@code EXTINF}. */
    private void opening(Shot shot, int parts) {
        if (shot.isBreak) {
            line("#EXT-X-DISCONTINUITY");
        }
        if (shot.mapFile != null && !shot.mapFile.equals(mapFile)) {
            key(null, 0); // Maps are in the clear.
            line("#EXT-X-MAP:URI=\"" + shot.mapFile + "\"");
            mapFile = shot.mapFile;
        }
        key(shot.keyFile, shot.iv);
        if (story.has(Trait.DATED) && (last == null || shot.isBreak)) {
            line("#EXT-X-PROGRAM-DATE-TIME:" + Strands.EPOCH.plusMillis((long) shot.moment * Story.SEGMENT_MS));
        }
        int offset = shot.offset;
        for (int place = 0; !shot.isGap && place < Math.min(parts, shot.parts.size()); place++) {
            int length = shot.parts.get(place).length();
            String where =
                    shot.offset < 0 ? shot.partFile(place) : shot.file + "\",BYTERANGE=\"" + length + "@" + offset;
            line("#EXT-X-PART:DURATION=0.5,URI=\"" + where + "\"" + (place == 0 ? ",INDEPENDENT=YES" : "")
                    + (place == shot.lostPart ? ",GAP=YES" : ""));
            offset += length;
        }
    }

    private void key(String file, long iv) {
        if (!Objects.equals(file, keyFile)) {
            String stated = story.has(Trait.IMPLIED_IV) ? "" : ",IV=0x%032x".formatted(iv);
            line("#EXT-X-KEY:METHOD=" + (file == null ? "NONE" : "AES-128,URI=\"" + file + "\"" + stated));
            keyFile = file;
        }
    }

    private void segment(Shot shot) {
        if (shot.isGap) {
            line("#EXT-X-GAP");
        }
        line("#EXTINF:2.000," + shot.label);
        if (shot.offset >= 0) {
            boolean leans = story.of(Trait.RANGES) == 2 && last != null && last.file.equals(shot.file);
            line("#EXT-X-BYTERANGE:" + shot.bytes.length() + (leans ? "" : "@" + shot.offset));
        }
        line(shot.file);
        last = shot;
    }

    private void line(String line) {
        text.append(line).append('\n');
    }
}
