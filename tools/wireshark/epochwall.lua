-- Shows the stamp in Epochwall's Geneve option. Wireshark decodes Geneve and the inner packet by itself.
--   tshark -X lua_script:epochwall.lua -r capture.pcap -Y 'epochwall.stamp < 42'
-- The layout is in docs/formats.md.

local OPTION_CLASS = 0xff45
local PACKET_OPTION, MESSAGE_OPTION = 0x83, 0x84
local GENEVE_HEADER_SIZE = 8

local protocol = Proto("epochwall", "Epochwall tunnel option")

local function define_flag(name, label, mask)
  return {21, 1, ProtoField.bool("epochwall.flags." .. name, label, 8, nil, mask)}
end

-- Each entry is {offset in the Geneve header, size, field}.
local COMMON_FIELDS = {
  {12, 8, ProtoField.bytes("epochwall.tag", "Authentication tag")},
  {20, 1, ProtoField.uint8("epochwall.key_id", "Key ID")},
  {24, 4, ProtoField.ipv4("epochwall.sender.address", "Sender address")},
  {22, 2, ProtoField.uint16("epochwall.sender.port", "Sender UDP port")},
}
local OPTION_FIELDS = {
  [PACKET_OPTION] = {
    {28, 8, ProtoField.uint64("epochwall.stamp", "Stamp (epoch of the verdict)")},
    {36, 8, ProtoField.uint64("epochwall.source_port", "Source port number")},
    {44, 8, ProtoField.uint64("epochwall.destination_port", "Destination port number")},
    {52, 4, ProtoField.uint32("epochwall.source_binding_distance", "Stamp less the source port's binding")},
    {56, 4, ProtoField.uint32("epochwall.destination_binding_distance", "Stamp less the destination port's binding")},
    {60, 4, ProtoField.uint32("epochwall.entry_id", "Entry ID, serial number, or a later fragment's L4 ports", base.HEX)},
    {64, 7, ProtoField.uint64("epochwall.network", "Network number")},
    {71, 1, ProtoField.uint8("epochwall.protocol", "IP protocol or send time")},
    define_flag("has_entry", "The sender has an entry", 0x01),
    define_flag("confirmed", "The entry is confirmed", 0x02),
    define_flag("from_initiator", "The source is the initiator", 0x04),
    define_flag("allows_source", "Allowed with the source as initiator", 0x08),
    define_flag("allows_destination", "Allowed with the destination as initiator", 0x10),
    define_flag("icmp_reply", "ICMP reply", 0x20),
    define_flag("redirected", "Redirected", 0x40),
  },
  [MESSAGE_OPTION] = {
    {28, 2, ProtoField.uint16("epochwall.message.size", "Size of the messages")},
  },
}

local registered_fields = {}
for _, list in ipairs({COMMON_FIELDS, OPTION_FIELDS[PACKET_OPTION], OPTION_FIELDS[MESSAGE_OPTION]}) do
  for _, entry in ipairs(list) do table.insert(registered_fields, entry[3]) end
end
protocol.fields = registered_fields

local function add_fields(tree, header, entries)
  for _, entry in ipairs(entries) do
    if entry[1] + entry[2] <= header:len() then tree:add(entry[3], header:range(entry[1], entry[2])) end
  end
end

-- A post-dissector, because Geneve's dissector has no table for options.
local get_geneve = Field.new("geneve")

function protocol.dissector(_, _, tree)
  local geneve = get_geneve()
  if not geneve or geneve.len < GENEVE_HEADER_SIZE + 4 then return end
  local header = geneve.range
  local option_fields = OPTION_FIELDS[header:range(10, 1):uint()]
  if header:range(GENEVE_HEADER_SIZE, 2):uint() ~= OPTION_CLASS or not option_fields then return end
  local subtree = tree:add(protocol, header:range(GENEVE_HEADER_SIZE))
  add_fields(subtree, header, option_fields)
  add_fields(subtree, header, COMMON_FIELDS)
end

register_postdissector(protocol)
