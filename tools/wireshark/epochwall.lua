-- Shows the stamp in Epochwall's Geneve option. Wireshark decodes Geneve by itself, and also the inner packet with
-- `--tunnel-protection header`.
--   tshark -X lua_script:epochwall.lua -r capture.pcap -Y 'epochwall.stamp < 42'
-- It also decodes the VM link on its default UDP port, which shows a port's packets in cleartext.
-- The layout is in docs/formats.md.

local OPTION_CLASS = 0xff45
local GENEVE_HEADER_SIZE = 8

local protocol = Proto("epochwall", "Epochwall tunnel option")

local function define_flag(name, label, mask)
  return {34, 2, ProtoField.bool("epochwall.flags." .. name, label, 16, nil, mask)}
end

-- 9 bits of generation and 39 of offset.
local function expand_number(range)
  local bits = range:uint64()
  return bits:rshift(39):lshift(44):bor(bits:lshift(25):rshift(25))
end

-- Each entry is {offset in the Geneve header, size, field, optional function that computes the value}.
local SESSION_FIELDS = {
  {12, 6, ProtoField.bytes("epochwall.session", "Session ID")},
  {18, 2, ProtoField.uint16("epochwall.sender.port", "Sender UDP port")},
  {20, 4, ProtoField.uint32("epochwall.sequence", "Sequence number")},
  {24, 2, ProtoField.uint16("epochwall.size", "Payload size", base.DEC, nil, 0x3fff)},
}
local MESSAGE_FIELDS = {{26, 2, ProtoField.uint16("epochwall.cluster_version", "Cluster version")}}
local PACKET_FIELDS = {
  {26, 6, ProtoField.uint64("epochwall.stamp", "Stamp (epoch of the verdict)"), expand_number},
  {40, 6, ProtoField.uint64("epochwall.source_port", "Source port number"), expand_number},
  {46, 6, ProtoField.uint64("epochwall.destination_port", "Destination port number"), expand_number},
  {36, 4, ProtoField.uint32("epochwall.destination_binding_distance", "Stamp less the destination port's binding")},
  {33, 1, ProtoField.uint8("epochwall.flow_hash", "Flow hash", base.HEX)},
  define_flag("has_entry", "The sender has an entry", 0x01),
  define_flag("confirmed", "The entry is confirmed", 0x02),
  define_flag("from_initiator", "The source is the initiator", 0x04),
  define_flag("allows_source", "Allowed with the source as initiator", 0x08),
  define_flag("allows_destination", "Allowed with the destination as initiator", 0x10),
  define_flag("icmp_reply", "ICMP reply", 0x20),
  define_flag("redirected", "Redirected", 0x40),
  define_flag("syn_fragment", "Later fragment of a SYN", 0x80),
  define_flag("retransmitted_syn_ack", "Retransmitted SYN-ACK", 0x100),
  define_flag("unsaved_route", "Unsaved route", 0x200),
  {60, 12, ProtoField.bytes("epochwall.tag", "Authentication tag")},
}
local SEND_TIME = {{32, 1, ProtoField.uint8("epochwall.send_time", "Send time")}}
local SOURCE_BINDING = {
  {52, 4, ProtoField.uint32("epochwall.source_binding_distance", "Stamp less the source port's binding")},
}
local ENTRY_ID = {{56, 4, ProtoField.uint32("epochwall.entry_id", "Entry ID", base.HEX)}}
local INFERRED_FIELDS = {
  {32, 1, ProtoField.uint8("epochwall.protocol", "IP protocol")},
  {56, 2, ProtoField.uint16("epochwall.src_port", "L4 source port")},
  {58, 2, ProtoField.uint16("epochwall.dst_port", "L4 destination port")},
}
local HAIRPIN_EPOCH = {{52, 8, ProtoField.uint64("epochwall.hairpin_epoch", "Hairpin epoch")}}
local HAIRPIN_SOURCE = {
  {52, 2, ProtoField.int16("epochwall.hairpin_epoch_distance", "Hairpin epoch less the stamp")},
  {54, 6, ProtoField.uint64("epochwall.hairpin_source_port", "Hairpin source port number"), expand_number},
}
local LISTS_BY_OPTION_TYPE = {
  [0x85] = {SESSION_FIELDS, MESSAGE_FIELDS},
  [0x86] = {SESSION_FIELDS, PACKET_FIELDS, SEND_TIME, SOURCE_BINDING, ENTRY_ID},
  [0x87] = {SESSION_FIELDS, PACKET_FIELDS, SOURCE_BINDING, INFERRED_FIELDS},
  [0x88] = {SESSION_FIELDS, PACKET_FIELDS, SEND_TIME, HAIRPIN_EPOCH},
  [0x8a] = {SESSION_FIELDS, PACKET_FIELDS, SEND_TIME, HAIRPIN_SOURCE},
}

local registered_fields = {}
for _, list in ipairs({SESSION_FIELDS, MESSAGE_FIELDS, PACKET_FIELDS, SEND_TIME, SOURCE_BINDING, ENTRY_ID,
                       INFERRED_FIELDS, HAIRPIN_EPOCH, HAIRPIN_SOURCE}) do
  for _, entry in ipairs(list) do table.insert(registered_fields, entry[3]) end
end
protocol.fields = registered_fields

local function add_fields(tree, header, entries)
  for _, entry in ipairs(entries) do
    if entry[1] + entry[2] <= header:len() then
      local range = header:range(entry[1], entry[2])
      if entry[4] then tree:add(entry[3], range, entry[4](range)) else tree:add(entry[3], range) end
    end
  end
end

-- A post-dissector, because Geneve's dissector has no table for options.
local get_geneve = Field.new("geneve")

function protocol.dissector(_, _, tree)
  local geneve = get_geneve()
  if not geneve or geneve.len < GENEVE_HEADER_SIZE + 4 then return end
  local header = geneve.range
  local lists = LISTS_BY_OPTION_TYPE[header:range(10, 1):uint()]
  if header:range(GENEVE_HEADER_SIZE, 2):uint() ~= OPTION_CLASS or not lists then return end
  local subtree = tree:add(protocol, header:range(GENEVE_HEADER_SIZE))
  for _, list in ipairs(lists) do add_fields(subtree, header, list) end
end

register_postdissector(protocol)

local VM_LINK_PORT = 7000
local vm_link = Proto("epochwall_link", "Epochwall VM link")
vm_link.fields.port = ProtoField.uint64("epochwall_link.port", "Port number")

function vm_link.dissector(frame, packet_info, tree)
  if frame:len() <= 8 then return 0 end
  tree:add(vm_link, frame:range(0, 8)):add(vm_link.fields.port, frame:range(0, 8))
  Dissector.get("ip"):call(frame:range(8):tvb(), packet_info, tree)
end

DissectorTable.get("udp.port"):add(VM_LINK_PORT, vm_link)
