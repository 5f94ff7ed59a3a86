{{ config(materialized='view') }}

select region, revenue / target as attainment from {{ ref('regional_revenue') }} order by attainment desc limit 1
