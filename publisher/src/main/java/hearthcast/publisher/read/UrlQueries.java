package hearthcast.publisher.read;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.w3c.dom.Element;

/** The tokens that an MPD has players add to its segments' URLs (ISO/IEC 23009-1, annex I). */
final class UrlQueries {
    private static final Pattern IDENTIFIER = Pattern.compile("\\$(?:querypart|query:([^$]+))\\$");

    private UrlQueries() {}

    /** What these elements add, in an MPD that was fetched from this URL. It may be empty. */
    static String of(List<Element> levels, URI url) {
        return joined(levels.stream()
                .flatMap(UrlQueries::descriptors)
                .flatMap(descriptor -> Xml.children(descriptor, "UrlQueryInfo", "ExtUrlQueryInfo").stream())
                .map(info -> query(info, url)));
    }

    /** They are for the source, and no player's business. */
    static void remove(Element level) {
        descriptors(level).forEach(level::removeChild);
    }

    private static Stream<Element> descriptors(Element level) {
        return Xml.children(level, "EssentialProperty", "SupplementalProperty").stream()
                .filter(one -> one.getAttribute("schemeIdUri").startsWith("urn:mpeg:dash:urlparam:"));
    }

    private static String query(Element info, URI url) {
        String inherited =
                info.getAttribute("useMPDUrlQuery").equals("true") ? Objects.toString(url.getRawQuery(), "") : "";
        String all = joined(Stream.of(inherited, info.getAttribute("queryString")));
        Map<String, String> values = WebFolder.parameters("?" + all);
        return IDENTIFIER
                .matcher(info.hasAttribute("queryTemplate") ? info.getAttribute("queryTemplate") : "$querypart$")
                .replaceAll(found -> Matcher.quoteReplacement(
                        found.group(1) == null ? all : values.getOrDefault(found.group(1), "")));
    }

    private static String joined(Stream<String> parts) {
        return parts.filter(part -> !part.isEmpty()).distinct().collect(Collectors.joining("&"));
    }
}
