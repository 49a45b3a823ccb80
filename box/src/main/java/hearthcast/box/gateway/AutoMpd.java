package hearthcast.box.gateway;

import hearthcast.client.index.TrackLayout;
import java.math.BigInteger;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One pass over a live MPD, which puts an {@linkplain AutoStreams automatic stream} after each representation that is to have one.
 * It is a copy with one bit a second more, since players climb to the highest that they can afford. It works on the text, since
 * periods and timelines may be in pages.
 */
final class AutoMpd implements UnaryOperator<String> {
    private static final Pattern TAG = Pattern.compile("<(/?)(?:[\\w.-]+:)?Representation(?:\\s[^>]*)?>");
    private static final Pattern ID = Pattern.compile("(?<=\\sid=\")[^\"]*");
    private static final Pattern BANDWIDTH = Pattern.compile("(?<=\\sbandwidth=\")[0-9]+");
    private static final Pattern INITIALIZATION = Pattern.compile("(?<=\\sinitialization=\")[^\"]+");

    /** Group 1 is the track. */
    private static final Pattern MEDIA =
            Pattern.compile("(?<=\\smedia=\")[^\"]*" + TrackLayout.LIVE_MPD_FOLDER + "[0-9]+/([0-9]{1,4})/[^\"]+");

    private final IntPredicate isOffered;

    /** The representation that is being read: its opening tag, and what has followed that. */
    private String opening = "";

    private final StringBuilder content = new StringBuilder();

    /** @param isOffered by track */
    AutoMpd(IntPredicate isOffered) {
        this.isOffered = isOffered;
    }

    @Override
    public String apply(String part) {
        StringBuilder text = new StringBuilder();
        int at = 0;
        for (Matcher tag = TAG.matcher(part); tag.find(); at = tag.end()) {
            text.append(part, at, tag.end());
            boolean isClosing = !tag.group(1).isEmpty();
            if (isClosing) {
                text.append(twin(content.append(part, at, tag.end()).toString()));
            }
            opening = isClosing ? "" : tag.group();
            content.setLength(0);
        }
        if (!opening.isEmpty()) {
            content.append(part, at, part.length());
        }
        return text.append(part, at, part.length()).toString();
    }

    private String twin(String rest) {
        Matcher media = MEDIA.matcher(rest);
        if (!media.find()
                || !INITIALIZATION.matcher(rest).find()
                || !isOffered.test(Integer.parseInt(media.group(1)))) {
            return "";
        }
        String renamed = edit(MEDIA, rest, uri -> Target.marked(AutoPlaylists.renamed(uri), Target.MP4));
        return edit(
                        ID,
                        edit(
                                BANDWIDTH,
                                opening,
                                bits -> new BigInteger(bits).add(BigInteger.ONE).toString()),
                        id -> id + "-auto")
                + edit(INITIALIZATION, renamed, uri -> Target.marked(uri, Target.OWN_MAP));
    }

    private static String edit(Pattern value, String text, UnaryOperator<String> change) {
        Matcher found = value.matcher(text);
        return found.find()
                ? text.substring(0, found.start()) + change.apply(found.group()) + text.substring(found.end())
                : text;
    }
}
