package hearthcast.publisher.read;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.Text;

/**
 * The elements and attributes of a private source's MPD that homes may see: those of ISO/IEC 23009-1 that players act on,
 * DRM's data and SCTE-35 cues. A source may write a credential anywhere else, so all else is left out.
 */
final class ListedElements {
    /** The only ones whose text passes. */
    private static final Set<String> WITH_TEXT = words(
            "BaseURL Title Copyright Label GroupLabel pssh pro kid IsEncrypted IV_size MarlinContentId Laurl laurl Certurl"
                    + " certurl ImportedMPD");

    /** Besides those that address segments. */
    private static final Set<String> ELEMENTS = words(
            "ProgramInformation SubRepresentation ContentComponent Preselection Subset SegmentTimeline S"
                    + " EssentialProperty SupplementalProperty Role Accessibility Rating Viewpoint FramePacking"
                    + " AudioChannelConfiguration OutputProtection ContentProtection MarlinContentIds SegmentEncryption"
                    + " KeySystem CryptoPeriod CryptoTimeline InbandEventStream EventStream Event InsertPresentation"
                    + " ReplacePresentation UTCTiming LeapSecondInformation ProducerReferenceTime Resync Switching"
                    + " RandomAccess ServiceDescription Latency PlaybackRate OperatingQuality OperatingBandwidth Scope");

    /** None of these holds a URL. */
    private static final Set<String> ATTRIBUTES =
            words("id profiles type schemaLocation availabilityStartTime availabilityEndTime publishTime"
                    + " mediaPresentationDuration minimumUpdatePeriod minBufferTime timeShiftBufferDepth"
                    + " suggestedPresentationDelay maxSegmentDuration maxSubsegmentDuration start duration actuate lang"
                    + " group contentType par minBandwidth maxBandwidth minWidth maxWidth minHeight maxHeight minFrameRate"
                    + " maxFrameRate segmentAlignment subsegmentAlignment subsegmentStartsWithSAP width height sar"
                    + " frameRate audioSamplingRate mimeType segmentProfiles codecs supplementalCodecs"
                    + " supplementalProfiles containerProfiles maximumSAPPeriod startWithSAP maxPlayoutRate"
                    + " codingDependency scanType selectionPriority tag bandwidth qualityRanking dependencyId"
                    + " associationId associationType mediaStreamStructureId level dependencyLevel contentComponent"
                    + " preselectionComponents order contains timescale presentationTimeOffset presentationDuration"
                    + " eptDelta pdDelta indexRange indexRangeExact availabilityTimeOffset availabilityTimeComplete"
                    + " startNumber endNumber t n d r k range mediaRange schemeIdUri value default_KID robustness ref refId"
                    + " Lic_type licenseType systemId keySystemUri encryptionSystemUrn keyLength ivLength IV ivBase"
                    + " numSegments numCryptoPeriods startOffset firstStartOffset presentationTime maxDuration"
                    + " earliestResolutionTimeOffset returnOffset clip inband wallClockTime dT dImax dImin marker interval"
                    + " referenceId target min max mediaType fontFamily availabilityStartLeapOffset"
                    + " nextAvailabilityStartLeapOffset nextLeapChangeTime");

    /**
     * The attributes that pass only in some elements. Those of addressing are rewritten to lead to the gateway, and the other
     * URLs are links, which {@link MpdLinks} has let pass.
     */
    private static final Map<String, Set<String>> OWN_ATTRIBUTES = Map.of(
            "bitstreamSwitching", words("Period AdaptationSet"),
            "media", words("SegmentTemplate SegmentURL"),
            "initialization", words("SegmentTemplate"),
            "sourceURL", words("Initialization RepresentationIndex BitstreamSwitching"),
            "url", words("InsertPresentation ReplacePresentation EssentialProperty SupplementalProperty"),
            "uri", words("InsertPresentation ReplacePresentation"),
            "licenseUrl", words("Laurl laurl"),
            "keyUriTemplate", words("CryptoPeriod CryptoTimeline"));

    /** The schemes whose values a standard defines. */
    private static final Pattern STANDARD = Pattern.compile("(?is)(?:urn:(?:mpeg|uuid|dvb|scte|tva|ebu|atsc|hbbtv|3gpp"
            + "|dolby|dts):|tag:(?:dolby|dts)\\.com,|https?://(?:www\\.)?(?:dashif|aomedia)\\.org/).*|");

    private ListedElements() {}

    /** Removes the rest. {@code leftOut} hears its names. */
    static void keep(Element element, Consumer<String> leftOut) {
        String name = Xml.name(element);
        String scheme = element.getAttribute("schemeIdUri").strip();
        for (Node attribute : IntStream.range(0, element.getAttributes().getLength())
                .mapToObj(element.getAttributes()::item)
                .toList()) {
            String full = attribute.getNodeName();
            if (!(isListed(full, name)
                            || (full.matches("messageData|contentEncoding") && isBinaryCue(element, attribute)))
                    || (full.equals("value") && !STANDARD.matcher(scheme).matches())) {
                leftOut.accept(full + " of " + name);
                element.removeAttribute(full);
            }
        }
        for (Node child : childrenOf(element)) {
            if (child instanceof Element inner && isCue(inner)) {
                continue;
            }
            if (child instanceof Element inner && isListed(inner, element)) {
                keep(inner, leftOut);
            } else if (!(child instanceof Text text
                    && (WITH_TEXT.contains(name) || text.getData().isBlank() || isBinaryCue(element, text)))) {
                leftOut.accept(child instanceof Element inner ? Xml.name(inner) : "the text of " + name);
                element.removeChild(child);
            }
        }
    }

    private static boolean isListed(String attribute, String element) {
        String local = attribute.substring(attribute.indexOf(':') + 1);
        return attribute.matches("xmlns(:.*)?|.+:href")
                || ATTRIBUTES.contains(local)
                || OWN_ATTRIBUTES.getOrDefault(local, Set.of()).contains(element);
    }

    /** Addressing that stands out of its place, or that no representation inherits, would not be rewritten. */
    private static boolean isListed(Element element, Element parent) {
        String name = Xml.name(element);
        String above = Xml.name(parent);
        return switch (name) {
            case "Period" -> above.equals("MPD");
            case "AdaptationSet" -> above.equals("Period");
            case "Representation" -> above.equals("AdaptationSet");
            case "BaseURL" -> above.equals("Representation") || hasRepresentations(parent);
            case "SegmentTemplate", "SegmentList", "SegmentBase" ->
                above.equals("Representation") || (hasRepresentations(parent) && !above.equals("MPD"));
            case "SegmentURL", "Initialization", "RepresentationIndex", "BitstreamSwitching" ->
                List.of(Representation.ADDRESSING).contains(above);
            default -> ELEMENTS.contains(name) || WITH_TEXT.contains(name);
        };
    }

    private static boolean hasRepresentations(Element element) {
        return Xml.children(element, "Period", "AdaptationSet", "Representation").stream()
                .anyMatch(child -> Xml.name(child).equals("Representation") || hasRepresentations(child));
    }

    /** An SCTE-35 message, which passes whole. */
    private static boolean isCue(Element element) {
        return Xml.name(element).matches("Signal|SpliceInfoSection|Binary")
                && element.getParentNode() instanceof Element event
                && Xml.name(event).equals("Event");
    }

    /** The same in base64, as an event's text or attribute. */
    private static boolean isBinaryCue(Element event, Node data) {
        return event.getParentNode() instanceof Element stream
                && stream.getAttribute("schemeIdUri").matches("(?is)\\s*urn:scte:scte35:.*")
                && data.getNodeValue().matches("[A-Za-z0-9+/=\\s]*");
    }

    private static List<Node> childrenOf(Element element) {
        return Stream.iterate(element.getFirstChild(), Objects::nonNull, Node::getNextSibling)
                .toList();
    }

    private static Set<String> words(String text) {
        return Set.of(text.split(" "));
    }
}
