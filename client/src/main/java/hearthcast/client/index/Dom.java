package hearthcast.client.index;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.OutputKeys;
import javax.xml.transform.Transformer;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Reads and writes an MPD's XML, for the publisher and the gateway. Prefixes are not resolved. */
public final class Dom {
    private static final String XMLNS = "xmlns:";

    /** Players look these up by namespace. */
    private static final Map<String, String> USUAL_NAMESPACES = Map.of(
            "cenc", "urn:mpeg:cenc:2013", "mspr", "urn:microsoft:playready", "xlink", "http://www.w3.org/1999/xlink");

    private Dom() {}

    public static Element parse(InputStream in) throws SAXException, IOException {
        return parse(new InputSource(in));
    }

    /** A document type is refused, so that no entity can name a file or a host. */
    public static Element parse(InputSource in) throws SAXException, IOException {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            // The JDK counts each &amp; against these, and without a document type nothing can expand.
            factory.setAttribute("jdk.xml.maxGeneralEntitySizeLimit", "0");
            factory.setAttribute("jdk.xml.totalEntitySizeLimit", "0");
            factory.setCoalescing(true);
            factory.setIgnoringComments(true);
            DocumentBuilder builder = factory.newDocumentBuilder();
            builder.setErrorHandler(new DefaultHandler());
            return builder.parse(in).getDocumentElement();
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Declares any prefix that the packager forgot, since the writer insists on that. */
    public static String text(Element root) throws TransformerException {
        declarePrefixes(root, Set.of("xml", "xmlns"));
        Transformer writer = TransformerFactory.newDefaultInstance().newTransformer();
        writer.setOutputProperty(OutputKeys.OMIT_XML_DECLARATION, "yes");
        StringWriter text = new StringWriter().append("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
        writer.transform(new DOMSource(root), new StreamResult(text));
        return text.append('\n').toString();
    }

    private static void declarePrefixes(Element element, Set<String> inherited) {
        List<String> names = new ArrayList<>(List.of(element.getTagName()));
        for (int at = 0; element.hasAttributes() && at < element.getAttributes().getLength(); at++) {
            names.add(element.getAttributes().item(at).getNodeName());
        }
        Set<String> known = inherited;
        for (String name : names) {
            String prefix = name.startsWith(XMLNS)
                    ? name.substring(XMLNS.length())
                    : name.substring(0, Math.max(0, name.indexOf(':')));
            if (!prefix.isEmpty() && !known.contains(prefix)) {
                known = new HashSet<>(known);
                known.add(prefix);
                if (!element.hasAttribute(XMLNS + prefix)) {
                    element.setAttribute(
                            XMLNS + prefix, USUAL_NAMESPACES.getOrDefault(prefix, "urn:undeclared:" + prefix));
                }
            }
        }
        for (Element child : children(element)) {
            declarePrefixes(child, known);
        }
    }

    public static String name(Element element) {
        return element.getTagName().substring(element.getTagName().indexOf(':') + 1);
    }

    /** Those with one of these names, or all if none is given. */
    public static List<Element> children(Element parent, String... names) {
        Set<String> wanted = Set.of(names);
        List<Element> found = new ArrayList<>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child && (wanted.isEmpty() || wanted.contains(name(child)))) {
                found.add(child);
            }
        }
        return found;
    }
}
