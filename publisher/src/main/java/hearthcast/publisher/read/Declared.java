package hearthcast.publisher.read;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a top playlist tells players of a variant's content. An automatic stream is declared as its top rung is, so that has to
 * hold for every rung below.
 *
 * @param languages of the sound that it is played with
 */
public record Declared(List<String> codecs, Set<String> languages) {
    public static final Declared NOTHING = new Declared(List.of(), Set.of());

    /** H.264's Baseline, Main and High, in the order of what they decode, then constraints and a level (RFC 6381, 3.3). */
    private static final Pattern USUAL_H264 = Pattern.compile("(avc[13])\\.(42|4d|64)\\p{XDigit}{2}(\\p{XDigit}{2})");

    /** Any other codec of pictures: its profile, then its level, and for AV1 and VP9 its bit depth. */
    private static final List<Pattern> WITH_LEVELS = Stream.of(
                    "(avc[13]\\.\\p{XDigit}{2})\\p{XDigit}{2}(\\p{XDigit}{2})()",
                    "((?:hvc1|hev1)\\.\\w+)\\.\\w+\\.[lh](\\d{1,3})().*",
                    "(av01\\.\\d)\\.(\\d\\d)[mh]\\.(\\d\\d).*",
                    "(vp09\\.\\d\\d)\\.(\\d\\d)\\.(\\d\\d).*",
                    "(dvh[1e]\\.\\d\\d)\\.(\\d\\d)()")
            .map(Pattern::compile)
            .toList();

    static Declared of(@Nullable String codecs, Set<String> languages) {
        return new Declared(
                Stream.of(Objects.requireNonNullElse(codecs, "").split(",", -1))
                        .map(codec -> codec.strip().toLowerCase(Locale.ROOT))
                        .toList(),
                languages);
    }

    /** Whether a player that chose this variant can decode the other, and wants what it has. */
    boolean covers(Declared lower) {
        return languages.equals(lower.languages)
                && lower.codecs.stream().allMatch(codec -> codecs.stream().anyMatch(own -> covers(own, codec)));
    }

    private static boolean covers(String upper, String lower) {
        Matcher own = USUAL_H264.matcher(upper);
        Matcher other = USUAL_H264.matcher(lower);
        if (own.matches() && other.matches()) {
            return own.group(1).equals(other.group(1)) && isAtLeast(own, other, 2) && isAtLeast(own, other, 3);
        }
        return upper.equals(lower)
                || WITH_LEVELS.stream()
                        .anyMatch(form -> own.usePattern(form).matches()
                                && other.usePattern(form).matches()
                                && own.group(1).equals(other.group(1))
                                && isAtLeast(own, other, 2)
                                && own.group(3).equals(other.group(3)));
    }

    /** Decimal numbers keep their order when they are read as hexadecimal. */
    private static boolean isAtLeast(Matcher own, Matcher other, int group) {
        return Integer.parseInt(own.group(group), 16) >= Integer.parseInt(other.group(group), 16);
    }
}
