package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.Uris;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Locator.Found;
import hearthcast.publisher.read.Reference.Kind;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * An MPD's links to other documents, none of which may lead a player to a file that the gateway lacks. Remote elements
 * (ISO/IEC 23009-1, 5.5) are fetched and put in their place, and other links are made to lead to the source. For one
 * manifest, and one thread at a time.
 */
public final class MpdLinks {
    private static final String NOTHING = "urn:mpeg:dash:resolve-to-zero:2013";
    private static final String LEFT_OUT = ". The link is left out.";
    private static final int MOST_DEPTH = 5;
    private static final int MOST_REMOTES = 1000;
    private static final int MAX_REMOTE_BYTES = 1 << 20;

    /** The schemes whose value is a URL: clocks, and manifests to go on to. */
    private static final String URL_SCHEMES = "(?is)\\s*urn:mpeg:dash:(utc:http-|mpd-chaining:|fallback:).*";

    /** Text, and the attributes that are not of the standard's own words and numbers. */
    private static final Pattern CHOSEN = Pattern.compile("(?i)^#|^uri$|(?:id|value|data|url|href|template)$");

    private final PackageFiles files;
    private final String path;
    private final Consumer<String> notices;

    /** An ad server answers differently each time, so a live manifest's link is followed once while it is listed. Empty if that failed. */
    private final Map<String, Optional<byte[]>> remotes = new HashMap<>();

    private final Set<String> listed = new HashSet<>();
    private final Set<String> told = new HashSet<>();
    private int followed;

    /** No channel can be played without its licence server, so that element is never just left out. */
    private @Nullable BadInput refusal;

    private @Nullable WaysOut waysOut;

    public MpdLinks(PackageFiles files, String path, Consumer<String> notices) {
        this.files = files;
        this.path = path;
        this.notices = notices;
    }

    void resolve(Element root, Locator locator) {
        listed.clear();
        followed = 0;
        waysOut = locator.waysOut(uris(root));
        resolveWithin(root, locator, "", 0);
        remotes.keySet().retainAll(listed);
    }

    /** For when the addressing has been read, which some of the other elements add to. */
    void keepListed(Element root) {
        ListedElements.keep(root, Objects.requireNonNull(waysOut)::onLeftOut);
    }

    /** Leaves out the events that repeat a credential, and refuses it anywhere else but in the addressing, which is rewritten. */
    void keepFromHomes(SourceTokens tokens, Element element) {
        for (Element child : Xml.children(element)) {
            String name = Xml.name(child);
            if (name.equals("Event") && has(child, tokens, true)) {
                tell(child, SourceTokens.LEFT_OUT);
                element.removeChild(child);
            } else if (!name.equals("BaseURL")
                    && !List.of(Representation.ADDRESSING).contains(name)) {
                keepFromHomes(tokens, child);
            }
        }
        if (has(element, tokens, false)) {
            throw PackageFiles.bad(path + " (" + Xml.name(element) + ")", SourceTokens.REFUSAL, null);
        }
    }

    private static boolean has(Element element, SourceTokens tokens, boolean isDeep) {
        return Stream.concat(
                        IntStream.range(0, element.getAttributes().getLength()).mapToObj(element.getAttributes()::item),
                        Stream.iterate(element.getFirstChild(), Objects::nonNull, Node::getNextSibling))
                .anyMatch(node -> node instanceof Element inner
                        ? isDeep && has(inner, tokens, true)
                        : CHOSEN.matcher(node.getNodeName()).find()
                                ? tokens.areInChosen(String.valueOf(node.getNodeValue()))
                                : tokens.areIn(String.valueOf(node.getNodeValue())));
    }

    /** Those that its segments' URLs are made of. */
    private static Stream<String> uris(Element element) {
        Stream<String> own = Xml.name(element).equals("BaseURL")
                ? Stream.of(element.getTextContent().strip())
                : Stream.of(
                        element.getAttribute("media"),
                        element.getAttribute("initialization"),
                        element.getAttribute("sourceURL"),
                        "?" + element.getAttribute("queryString"));
        return Xml.name(element).equals("SegmentTimeline")
                ? Stream.empty()
                : Stream.concat(own, Xml.children(element).stream().flatMap(MpdLinks::uris));
    }

    /** {@code base} is the link that led to these elements. */
    private void resolveWithin(Element parent, Locator locator, String base, int depth) {
        for (Element element : Xml.children(parent)) {
            Node href = Xml.attributeNode(element, "href");
            if (href != null && href.getNodeName().contains(":")) {
                String link = Urls.join(base, href.getNodeValue().strip());
                attempt(element, () -> follow(element, locator, link, depth), () -> unlink(element));
            }
            if (element.getParentNode() != null && !Xml.name(element).equals("SegmentTimeline")) {
                attempt(element, () -> leadOut(element), () -> parent.removeChild(element));
                if (element.getParentNode() != null) {
                    resolveWithin(element, locator, base, depth);
                }
            }
        }
    }

    /** A channel does without a link that fails. */
    private void attempt(Element element, Runnable step, Runnable otherwise) {
        try {
            step.run();
        } catch (BadInput | UncheckedIOException e) {
            if (!files.isLive() || e.equals(refusal)) {
                throw e;
            }
            tell(element, e.getMessage() + LEFT_OUT);
            otherwise.run();
        }
    }

    /** An element's own content is played if its link cannot be resolved. */
    private static void unlink(Element element) {
        Stream.of("href", "actuate")
                .flatMap(name -> Stream.ofNullable(Xml.attributeNode(element, name)))
                .forEach(attribute -> element.removeAttribute(attribute.getNodeName()));
        if (Xml.name(element).equals("Period")
                ? Xml.children(element, "AdaptationSet").isEmpty()
                : Xml.children(element).isEmpty()) {
            remove(element);
        }
    }

    /** A period that was to start where this one ends takes its place. */
    private static void remove(Element element) {
        List<Element> alike = Xml.children((Element) element.getParentNode(), Xml.name(element));
        alike.stream()
                .skip(alike.indexOf(element) + 1L)
                .limit(1)
                .filter(next -> element.hasAttribute("start") && !next.hasAttribute("start"))
                .forEach(next -> next.setAttribute("start", element.getAttribute("start")));
        element.getParentNode().removeChild(element);
    }

    private void follow(Element element, Locator locator, String link, int depth) {
        String where = path + " (" + Xml.name(element) + " at " + Uris.path(link) + ")";
        if (!files.isLive() && link.matches("(?is)https?://.*") && !files.allows(Urls.resolve(null, link))) {
            String outside = outside(element, link);
            if (outside == null) {
                unlink(element);
                return;
            }
            Objects.requireNonNull(Xml.attributeNode(element, "href")).setNodeValue(outside);
            tell(element, where + " is left for players to fetch; --allow-host would have it published.");
            return;
        }
        if (depth == MOST_DEPTH || ++followed > MOST_REMOTES) {
            throw PackageFiles.bad(where, "its links are too many, or lead in a circle", null);
        }
        Optional<byte[]> bytes = Optional.of(new byte[0]);
        if (!link.equals(NOTHING)) {
            String key = element.getAttribute("id") + " " + element.getAttribute("start") + " " + Uris.path(link);
            key = element.hasAttribute("id") || element.hasAttribute("start") ? key : link;
            listed.add(key);
            bytes = files.isLive()
                    ? remotes.computeIfAbsent(key, _ -> fetch(locator, link, where))
                    : fetch(locator, link, where);
        }
        if (bytes.isEmpty()) {
            unlink(element);
            return;
        }
        // It may have several elements at its top, or none.
        String text = new String(bytes.get(), UTF_8).replaceFirst("^[\\s\uFEFF]*(<\\?xml.*?\\?>)?", "");
        Element remote = Xml.parse(where, ("<remote>" + text + "</remote>").getBytes(UTF_8));
        int alike = Xml.children(remote, Xml.name(element)).size();
        if (Xml.children(remote).size() != alike
                || (alike == 0 && !remote.getTextContent().isBlank())) {
            throw PackageFiles.bad(where, "the document there is no " + Xml.name(element), null);
        }
        resolveWithin(remote, locator, link, depth + 1);
        List<Element> found = Xml.children(remote);
        if (found.isEmpty()) {
            // An empty answer is how many ad servers fail, so only the word for it takes an element's own content away.
            if (link.equals(NOTHING) || text.contains(NOTHING)) {
                remove(element);
            } else {
                unlink(element);
            }
            return;
        }
        for (String kept : List.of("id", "start")) {
            if (element.hasAttribute(kept) && !found.getFirst().hasAttribute(kept)) {
                found.getFirst().setAttribute(kept, element.getAttribute(kept));
            }
        }
        found.forEach(one ->
                element.getParentNode().insertBefore(element.getOwnerDocument().importNode(one, true), element));
        element.getParentNode().removeChild(element);
    }

    /** A live link that fails is not tried again, since its period would come after its time. */
    private Optional<byte[]> fetch(Locator locator, String link, String where) {
        try {
            Found found;
            try {
                found = locator.locate(link, Kind.ASSET, false);
            } catch (BadInput e) {
                throw PackageFiles.bad(where, String.valueOf(e.getMessage()), e);
            }
            return Optional.of(files.read(
                            Reference.whole(Kind.ASSET, found.path(), found.url(), where)
                                    .as(FileRole.ANYTHING),
                            MAX_REMOTE_BYTES)
                    .bytes());
        } catch (BadInput | UncheckedIOException e) {
            if (!files.isLive()) {
                throw e;
            }
            notices.accept(e.getMessage() + LEFT_OUT);
            return Optional.empty();
        }
    }

    private void leadOut(Element element) {
        for (Node link : linksOf(element)) {
            String uri = link.getTextContent().strip();
            if (!uri.isEmpty() && element.getParentNode() != null) {
                leadOut(element, link, uri);
            }
        }
    }

    private void leadOut(Element element, Node link, String uri) {
        String outside = outside(element, uri);
        if (outside == null) {
            element.getParentNode().removeChild(element);
            return;
        }
        if (!Uris.isAbsolute(outside)) {
            throw PackageFiles.bad(
                    path + " (" + Xml.name(element) + ")",
                    Uris.path(uri) + " would not be found at the gateway; give its whole URL",
                    null);
        }
        link.setTextContent(outside);
    }

    private @Nullable String outside(Element element, String uri) {
        boolean isForKeys = Xml.name(element).matches("(?i)laurl|certurl")
                || Xml.attributeNode(element, "licenseUrl") != null
                || Xml.attributeNode(element, "keyUriTemplate") != null;
        try {
            WaysOut ways = Objects.requireNonNull(waysOut);
            return isForKeys ? ways.licence(uri) : ways.link(uri);
        } catch (BadInput e) {
            refusal = PackageFiles.bad(path + " (" + Xml.name(element) + ")", String.valueOf(e.getMessage()), e);
            throw refusal;
        }
    }

    private static List<Node> linksOf(Element element) {
        List<Node> links = new ArrayList<>();
        if (Xml.name(element).matches("(?i)laurl|certurl|ImportedMPD")
                && Xml.children(element).isEmpty()) {
            links.add(element);
        }
        if (element.getAttribute("schemeIdUri").matches(URL_SCHEMES) && element.hasAttribute("value")) {
            links.add(element.getAttributeNode("value"));
        }
        Stream.of("url", "uri", "reportingUrl", "licenseUrl", "keyUriTemplate")
                .flatMap(name -> Stream.ofNullable(Xml.attributeNode(element, name)))
                .forEach(links::add);
        return links;
    }

    private void tell(Element element, String notice) {
        if (told.add(files.isLive() ? Xml.name(element) : notice)) {
            notices.accept(notice);
        }
    }
}
